# A higher limit freed a roof whose writes were spent

The change that this concerns [was undone](../decisions/a-limit-outlives-its-box.md#why-it-was-undone), with its tests. [A second design](../decisions/a-limit-outlives-its-box.md#the-second-design) has replaced it, and is tested in `agent/test_power_cap.py`.

**Found by** a tester, on the day that limits were first stored in `WMax`. With default settings a roof went from 2,580 to 5,400 W under a limit of 2,700 W.

**Cause.** With no write left for limits, a `WMax` that was too low went back to the rating's, for a command to hold the limit. By default none can.

**Fix.** There it rises only to the new limit, or stays.

**Test.** `agent/test_lasting_limits.py::test_by_default_no_higher_limit_frees_it_however_many_writes_are_spent`.
