# A rolling audit missed a swing that took minutes

**Found** by a review of what each judge carries between periods. A silent device that drifted by 0.05 in 230 s broke promise 5 in a whole record, and kept it in a rolling one.

**Cause.** The judges of swings and of hunting curves began anew with each lead-in of 2 minutes.

**Fix.** They list their state as `lasting`, so the next period takes it over. That adds about 50 numbers a device to the findings. Findings that lack them open as before.

**Test.** `endless/test_slow_swing.py`. `endless/test_state_at_seams.py` no longer exempts these judges.
