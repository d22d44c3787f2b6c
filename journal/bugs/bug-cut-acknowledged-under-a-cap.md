# A cut was acknowledged while a cap hid the output

**Found** by `generate_safety.py` with crashes added, seed 30009. A battery was cut to 1 kW as it re-entered, and gave 1.04 kW after the answer.

**Cause.** The reading was inside the new rating only because of that cap. Beneath it the output was still on its way down, and showed when the cap ended.

**Fix.** The answer also waits until the set-point, passed through the recorded lag, is inside.

**Cost.** An inverter that is quicker than recorded gets its answer no sooner for that.

**Test.** `tests/control/test_limits_after_restart.py`, the output that falls unseen.
