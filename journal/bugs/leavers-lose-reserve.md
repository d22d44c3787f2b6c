# New tables took a reserve or a band off the devices that they moved

**Found** by a tester, in an upgrade: after `prepare` had exited with 0, an acknowledged reserve was in force on 12 of 24 devices, and the others discharged below it.

**Cause.** `ask_to_leave` refused for a reserve or a band only if the whole zone vanished.

**Fix.** It refuses for every standing order of the zone, as it did for a pause. The cost is that the operator must resume the order, and give it again in both zones.

**Test.** `tests/orders/test_parted_zones.py`.

## Between `prepare` and the restarts

One that was given in that time was still lost, with no fault and no warning: only `prepare` asks, and only pauses were inherited.

**Fix.** A moved device inherits every order of its zone. Refusing the order instead would deny a reserve before a storm for as long as an edition waits.
On a lost disk only its mark is left. It takes the earliest of its former zone's orders, up to three, that give that mark, and otherwise all; a mark of limits takes no pause.
A reserve's mark has a check of 31 values, so one later reserve in 31 that is no higher is taken too. The first version of the test drew such a pair of ids. That errs on the safe side.

**Tests.** `tests/orders/test_new_tables.py`.
