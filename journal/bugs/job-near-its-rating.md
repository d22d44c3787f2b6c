# A restart beside a job near its rating waited 14 s

**Found by** `test_a_restart_beside_a_job_ramps_from_the_actual_output`, once [smaller margins](help-that-is-not-given.md) had left a battery with a command of only 0.08 kW. That test shows it.

**Cause.** An output within 0.1% of the rated kW counted as clipped, and so told nothing of the earlier commands' tail. This one got there within three polls, and the controller then waited for the widest possible tail to fade.

**Fix.** The kW are clipped at exactly the rating, so only rounding is allowed for (`control/jobs.py`). The kVA keep their 0.1%. A job that stands right at the rating still makes a restart wait that long.
