# `install` missed the states of switches beside boxes of 0.4.0

**Found by** a tester, in a pilot that was halfway through its upgrade.

**How it showed.** A box with no radio neighbor was installed on a section that was switched onto a paused feeder. `install` exited with 0, and the box lacked the pause. It did so if the new box ran 0.4.0, and also if the earlier ones did.

**Cause.** A box of 0.4.0 refuses the question about its states, and the briefing took that for "there are none".

**Fix.** The briefing reads `moved_switches` from the status of such boxes. If the new box may lack one of them, it is not installed, and the answer says which boxes to upgrade. A fleet with no box of 0.4.0 is asked nothing more.

**What failed.** Advising `fairvolt switch` instead. A box that waits for `install` and hears nobody takes no state from it, so `install` went on refusing.

**Test.** `office/test_briefed_switches.py::test_a_box_is_not_installed_without_a_state_that_0_4_0_cannot_pass_on`.
