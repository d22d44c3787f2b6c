# Hosts that had missed a pause commanded while its holders were down

**Found by** the project's own test, as an expected failure. Two hosts of five were down for a pause. They returned while two holders were down and the third had lost its disk, and commanded.

**Cause.** The third knew from its inverters that the zone was paused, but answered only that it held no orders.

**Fix.** Its questions and answers say that it has lost a pause. A controller that has heard no quorum since its start then stays neutral until it has. Two equal marks tell a pause from an opt-out, as does a host's only device of that zone, to the safe side.

**Left open,** with all three holders down. The two then see exactly what they would with three dead hosts and no pause, where they must control. Acknowledging a pause only on most hosts would not help, since three of five are most. So any rule breaks one promise or the other.

**Cost.** Beside a lost disk and two dead hosts, a restarted host also waits if that pause was resumed meanwhile. `--give-up` ends that.

**Tests.** `test_nor_can_two_hosts_that_were_down_when_it_was_given`, and the two after it.
