# A finding of "futile" outlasts a fall of the sun

**Found by** a tester, on a second reading of [the change that keeps that finding](a-futile-spill-ended-before-its-trial.md).

**How it showed.** A scripted rule spills all of one roof in full sun, in vain. The sun falls to 0.88. The same spill now holds the bus at 1.0488 pu for 90 s, and then the rule gives up.
The bus stays at 1.0534 pu for 370 s, and is called held upstream. Before that change, the audit found 3,698 ticks `late`, as the promise asks.

**Cause.** Only a spill of 95% as many kW takes the finding back, and under less sun there are not so many to spill.

**Tried.** Comparing with the lesser of those kW and what the zone could give now mends this run, and the other 10 tests of spills that were run pass. It does not help where `most_spill` caps the roofs.

**Test.** `test_a_whole_spill_that_brings_its_bus_in_under_less_sun_is_futile_no_longer`.
