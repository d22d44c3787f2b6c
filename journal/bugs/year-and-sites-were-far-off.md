# `year` misjudged the sun lost, and `sites` lost to chance

**Found** by outside testing, and by our own measurements.

**Causes.** The controllers' own timers last 60 times too long in a year's weather, and the study only printed an estimate of that error. The ranking of sites saw only customers who were already out of band, and not those whom a box pushes out.

**Fixes.** `year` slows down until its exact check agrees, and the ranking counts customers near the band's edge. [The decision](../decisions/a-year-in-minutes.md) has the numbers.

**Tests.** `test_the_command_slows_the_weather_until_a_figure_is_within_a_tenth` and `test_a_box_that_would_push_others_out_loses_to_a_weaker_one`, in `tests/launch/year`.
