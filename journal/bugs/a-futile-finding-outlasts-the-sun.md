# A finding of "futile" outlasts a fall of the sun

**Found by** a tester, on a second reading of [the change that keeps that finding](a-futile-spill-ended-before-its-trial.md).

**How it showed.** A scripted rule spills all of one roof in full sun, in vain. The sun falls to 0.88. The same spill now holds the bus at 1.0488 pu for 90 s, and then the rule gives up.
The bus stays at 1.0534 pu for 370 s, and is called held upstream. Before that change, the audit found 3,698 ticks `late`, as the promise asks.

**Cause.** Only a spill of 95% as many kW took the finding back, and under less sun there are not so many to spill.

**Fix.** A spill is also as deep if it takes 95% as large a share of the sun. Comparing with the lesser of those kW and what the zone could give now mended this run too, but cannot help where `most_spill` caps the roofs.
A saved audit of an earlier version has no such share, so there any trial that does better takes a standing finding back, as it did then.

**What stays.** A zone that does not try again is excused for the finding's 20 minutes, whatever the sun does.

**Test.** `test_so_does_the_same_share_of_less_sun_that_brings_the_bus_in`.
