# A first command trusted an output that had stood still

**Found** by `generate_safety.py` with crashes added, in 2 of 200 seeds (20000 and 21056). An outage, or the sun on vars that fade, moved the output between two polls, and the first command lay 17 and 30 steps from it.

**Cause.** A reading that had not changed for a poll passed for the present output, at any point of the poll.

**Fix.** A real box knows when it has polled, so a start's measurements now say whether their readings are new. A first command goes only then. That replaces the three guesses of `output_age.py`.

**What failed.** Inferring the beat from readings that change mended 20000 alone. In 21056 a meter with 0.1 V steps showed one voltage for 8 s.
Still trusting a reading at rest beside a neutral set-point failed in 30112, where a roof re-entered.
A disconnected inverter has no room for the mark, and seeds 52060 and 53155 ramped from a reading older than its trip. Its reading must now be 0.
Trusting a set-point that had been neutral for six lags came too late to help F52, below. A shorter rest would trade safety for voltage.
A new field of the measurement worked, but would have ended rolling upgrades, so the mark is in its `position`.

**Cost.** A start waits up to a poll. In F52 of `test_large_storm.py` a battery at its rating is so 0.9 s late, and that run is an expected failure, as it was in 0a5b6a60.

**Test.** `tests/control/test_limits_after_restart.py`, the output that has stood still.
