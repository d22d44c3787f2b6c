# `install` never took a new box of 0.4.0

**Found by** a tester, in a pilot whose operator had upgraded first, as the changelog says.

**How it showed.** `install` exited with 3 for good: "it has yet to save the states of the switches". No switch had moved.

**Cause.** The briefing expects a box of 0.4.0 to refuse its question about switches. But that release answers "try again" until two peers have told it the revocations, and a box that waits for `install` may hear none.

**Fix.** That answer counts as the refusal. Only 0.4.0 gives it to `operator-key`. Such a box gets its states by radio, as it always did.

**Test.** `office/test_briefed_switches.py::test_a_box_of_0_4_0_that_hears_nobody_is_installed`.
