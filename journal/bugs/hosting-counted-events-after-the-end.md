# `hosting` counted a retirement that never happens

**Found** by a tester, in the mend of [retired roofs](hosting-counted-retired-roofs.md). With one of two roofs retired after the scenario's end, a feeder that takes 70 kW was said to take 60.

**Cause.** `lasting_solar_kw` went through all events, while the trials leave out those after the end.

**Fix.** It leaves them out too.

**Test.** `test_a_retirement_after_the_scenarios_end_changes_nothing` in `tests/launch/test_hosting.py`.
