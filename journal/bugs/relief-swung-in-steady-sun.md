# The relief of full transformers made a calm feeder swing for good

**Found by** outside testing: `planner/relief-swings-in-steady-sun`.

**How it showed.** About 110 s into a steady noon, roofs began to swing by 90%, customers between 0.945 and 1.05 pu, and transformers reached 132%. With no control the feeder is in band.

**Cause.** The plan reckoned with vars that the bars had taken, in three places.
1. A lane's margin for the unmetered buses in its care grew with its ratio, because vars lower its own meter more than those buses. Under bars no vars came, so each claim raised the estimate that it was meant to lower. The ratio went from -0.4 to -2 in four seconds, with no bus over 1.046 pu.
2. That spill made room, which ended the bars in one step. All the vars came on top of it, and ended it. The wait of 100 s then began anew.
3. By the code, a fine meter that repeats itself while the ratio moves also passes for stuck, which is what it does under bars. No trace was taken of this one.

**Fix.** [The bars are in the plan](../decisions/bars-in-the-plan.md).

**Test.** `tests/control/test_relief_settles.py`.
