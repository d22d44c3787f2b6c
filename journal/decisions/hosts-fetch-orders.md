# Timers guessed when a disk had its orders back

On hosts, [the store](store.md) has replaced this, and its model.

**Found by** the outside check of 0a5b6a60: `core/lone-radio-loses-its-pause`, `core/moved-device-misses-opt-out`, `core/regulator-never-gets-missed-order`, `core/radioless-rule-never-gets-missed-pause`, `core/installed-estate-leaves-its-pause` and `core/ended-pause-keeps-island-neutral`. One lost disk or one restart ended an order for good.

**Cause.** Facts came only by radio, and a controller's doubt of its disk ended after 2, 5 or 25 s.

**Fix.** A starting host asks all others for its zones' facts (`facts/catching_up.py`). A controller [in doubt](../bugs/order-marks.md) waits until all have answered, or all but one if a host with the zone's own devices is among them. A host that an operator has told something asks too, until each has answered. The checksum in that question makes the others fetch it. Doing so only for controllers that no digest reaches would leave a host that had been cut off to the radio, which floods.

**Tried.**
- Asking only the zone's hosts: hosts have no `zones.json`.
- Any "all but one". In a zone on two hosts of four, the silent one can be the only holder. `benchmarks/models/order_quorum.m` shows that with `NEEDS_A_HOME: 0`, and finds no error in the present rule for 3 to 5 hosts.
- Modelling the operator's count call by call. A host that is counted, loses its disk and catches up, all before the last of the three has the order, then leaves it on two disks until gossip returns it. That takes a restart inside one round of calls, so the model takes the count as instant.
- A periodic poll among hosts was not built: it would cost each host milliseconds all day.

**Cost.** Each host links to all. With two hosts silent, a controller in doubt stays neutral, and a member regulator that has restarted stays under its own control. Hosts of 0a5b6a60 count as silent until they are upgraded.

**Tests.** `tests/orders/test_catching_up.py`.
