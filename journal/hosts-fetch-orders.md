# Timers guessed when a disk had its orders back

The outside check of 0a5b6a60 found it, with `core/lone-radio-loses-its-pause` and others. Facts came only by radio, and a doubt ended after 5 or 25 s. A starting host now asks all others, and a controller whose inverter shows an order waits for all but one. The test enumerates every set of holders, lost disk and quorum for up to eight hosts. Asking only the zone's hosts was tried and dropped: hosts have no `zones.json`. Cost: each host links to all, and with two silent such a controller stays neutral. Boxes keep their timers.

Tests: `tests/orders/test_catching_up.py`.
