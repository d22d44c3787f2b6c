# The swing did not follow raises

**Found by** the outside check of 0a5b6a60, `rule/raises-leave-swing-stale`. With 6 of 16 devices raised threefold and real meters, a step of sun made control pull customers to 0.92 pu. Generated raises also left zones ringing for good.

**Cause.** A ratio moved the voltage about twice as much as the commissioned swing said, and raised devices took longer to reach it, since their ramps stay. A raised roof also took its own jump for a bad sensor.

**Fix.** Frames already carry each device's rating. A lane multiplies its swings, and the time that it allows its zone to answer, by the mean rating of itself and its neighbors (`sense/ratings_around.py`). A raised device pushes no faster than its ramp, is believed further on both sides, and does not doubt a jump that comes with its new rating.
A sum over the zone would need a new field in each frame, and would still not say whose wires a raise shares.

| seeds that break a promise, with one or two raises on weak streets | 83000 to 83279 | 83300 to 83509 | the case's lowest, pu |
|---|---|---|---|
| before | 26 | 21 | 0.921 |
| swings scaled, and the jump believed | 15 | | 0.932 |
| and the time to answer | 11 | | 0.938 |
| and the push within the ramp | 10 | 9 | 0.938 |
| and the lead on the low side | | 9 | 0.938 |
| **and up to 16 neighbors, not the first 8** | | 10 | 0.959 |
| dropped: raises count 1.5 times, for those not heard of | 13 | 14 | |
| dropped: the time weighted by rating | | 10 | 0.938 |
| dropped: the droop's delay scaled, for the push within the ramp | 10 | | 0.937 |
| dropped: only the slew scaled, both ways | | | 0.912 |

Both sets guided the choice. In the second, 13 seeds are mended and two are new, both with a silence. The dropped rows had 8 neighbors: I took that for all of them, and blamed the ramps for what was left.

On seeds that guided nothing, `brief` keeps every promise in 135 of 140 and `hardware` in 64 of 70, the same ones before and after (from 8620000). Of 280 runs with all kinds of acts (from 85000), 11 break a promise, and none is new; 18 did before this and [the margins' fix](help-that-is-not-given.md).

**It uncovered another.** The margins for dead roofs with no curve left their raises out. `test_a_dead_roof_that_only_its_raise_made_the_highest` had passed only because the zone overshot to a spill of 90%. They now count the rating last heard.

**Still open.** Most of the seeds that are left have real meters and a silence, or a raise of five to ten times.

**Cost.** A few raises in a large zone make their neighbors overrate the swing, which is slower but stable. A raised battery's frames now carry its rating too.

**Tests.** `test_a_zone_with_many_raised_roofs_comes_to_rest` in `tests/control/test_changed_devices.py`, and `test_a_zone_whose_far_end_was_raised_does_not_overshoot`.
