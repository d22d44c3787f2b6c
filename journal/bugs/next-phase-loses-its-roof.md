# A battery pushed the next phase out once that phase's roof was retired

**How it showed.** A test of [the hold for the next phase](another-roofs-sun.md) retired a shop's roof. Its customer fell to 0.939 pu, and would have been at 0.954 with no control. A cut to a fifth does the same. A later test's random streets showed it for a roof whose controller is down: from 2.5 s after the crash until its vars are back, at 0.9399 pu for 0.9502.

**Cause.** The battery allows for any sun on a roof that it cannot hear, but counts on that roof's vars, here 0.007 pu. The roof is in another zone, with no link to it.

**What failed.** To count on no such help. With shops of 60 and 104 kW, in the dark and in full sun, that ended the harm in both runs that had it. But all eight runs then broke voltage, and the four with a working roof fairness too:
the battery gave as little as half of what its customer could bear. It needs news from the other zone, and there is no path for that.

**Test.** `test_it_holds_back_further_once_the_next_phase_has_lost_its_roof` and `test_it_holds_back_further_while_that_roofs_controller_is_down`, expected failures.
