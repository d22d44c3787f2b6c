# Replay disagreed where one load's phases had different multipliers

**How it showed.** Found while testing days: a three-phase load that shares a bus with a single-phase one of another shape gave an error of 0.037 pu
on a right run.

**Cause.** The check gave the whole load the multiplier of its first phase.

**Fix.** Such a load is split into one for each phase, only when they differ.

**Test.** `test_replay_confirms_a_day_in_which_the_phases_of_one_load_differ` in `tests/opendss/test_days.py`.
