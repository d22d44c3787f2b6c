# An ordered band was not judged beside a regulator

**Found** by the outside check of 0a5b6a60 (W4). Devices could idle outside an ordered band, and the audit kept promise 4.

**Cause.** Any regulator on the feeder, or a source outside that band, switched the rule off, since it might be what holds the bus.

**Fix.** The audit now asks. It gives the group its headroom, lets the taps come to rest, and excuses a bus only if that gains under 0.005 pu, as for "held upstream".

**Test.** `audit/test_hidden_by_orders.py`, which also has a bus that a regulator truly holds.
