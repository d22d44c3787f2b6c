# `hosting` counted roofs that the scenario retires

**Found** by the lead, as a suspicion. On a feeder that takes 70 kW, a scenario that retires or derates one of two roofs gave 110 kW or more.

**Cause.** The size of a trial was the sum of the tables' ratings, while its events took part of that off the grid.

**Fix.** `lasting_solar_kw` has each roof as the events leave it. Every sum of the study takes it from there.

**Test.** `test_a_roof_counts_only_for_what_the_scenario_leaves_of_it` in `tests/launch/test_hosting.py`.
