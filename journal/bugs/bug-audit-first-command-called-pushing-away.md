# A silent controller's first command was called a push away

**Found** by seed 310030 of the outside safety generator. A restarted battery took up 3.3 kvar, which its lagging inverter still gave, and ramped it down at once.

**Cause.** Promise 1 makes a first command count from the output. The envelope of promise 5 went on from the last command, which was lower.

**Fix.** At a new epoch the envelope starts from the output, and falls at the ramp limit as before. The output is judged as it was.

**Test.** `audit/test_fallback.py::test_a_restart_may_take_up_a_lagging_output_but_not_keep_it`, with the true breach beside it.
