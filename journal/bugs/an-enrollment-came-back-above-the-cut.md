# An enrollment came back above the cut

**Found by** a second reader of the independent check, with real agents whose operators retired and enrolled them every few seconds.

**How it showed.** A roof was derated to 34%, with no stored power limit. It was retired, and enrolled again while its limit was still opening, at 91%. For two seconds the enrolled roof then got limits of 83 down to 42%, above its acknowledged rating. An enrollment after a finished retirement begins inside that rating. The real-time drill could have failed on this now and then.

**Cause.** The opening runs at the whole rating, which then counted as the one that the commands had last been inside. So the old derating passed for a new one, which is reached along the ramp.

**Fix.** `ControlValues._held_scale` keeps the rating from before the opening, and that binds again at once.

**Test.** `test_so_does_one_at_an_enrollment_that_cuts_a_retirement_short` in `tests/agent/test_last_check.py`.
