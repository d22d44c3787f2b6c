# A host on an old disk commanded a superseded limit

**Found by** an outside test on real hosts. With its peers frozen, it gave 80% where 20% was acknowledged, for as long as they stayed so, and `status` had no word of doubt.

**Cause.** Limits had been kept out of the marks for the sake of boxes, and so were in no host's restraints either.

**Fix.** A host adds the deepest limit that is in force or still to come, in steps of 5%, where a box's mark has its hash. The inverter's field had room. In doubt, a roof keeps to the lower of that and its disk's.
A second fault showed in the test: the simulated inverter took a limit from a START too, so each restart lifted it for a tick.

**Left open.** A superseded limit that is lower still binds until the host hears a peer, as a pause does whose resume it has missed. To ignore its disk's limits would also ignore one that it took between its start and its first measurement.

**Tests.** `orders/test_limited_runs.py`.
