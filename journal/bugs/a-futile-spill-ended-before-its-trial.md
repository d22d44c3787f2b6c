# A futile spill ended before its trial was over

**Found by** the audit, once it [asked for the trial](../decisions/what-the-audit-no-longer-allows.md). `as-built` seed 7710072 was `not at limit` for 600 ticks, and an island of J1 was `out too often`.

**A wrong guess.** The pin said that the zone does not try its spill. A trace showed that it does, for about 55 s.

**Causes.**

1. [The bridge](few-boxes-lost-all-their-sun.md) lasted 45 s, in the hope that the plan would take 15 s more to let go. A small zone lets go within seconds, so it never spilled for the promise's 60 s.
2. With 60 s, the audit found the spill futile, and took that back a second later. The whole spill left 22 buses out, as with no control. While it ebbed, one came back, and that passed for the spill's merit.

**Fix.** The bridge lasts 60 s. Only a spill that is as deep as the futile one takes the finding back. The first change alone mends the island of J1, and the seed needs both.

| fresh seeds, before and after | pairs | bus-seconds | kWh curtailed | break a promise | `not at limit` |
|---|---|---|---|---|---|
| `as-built` with own curves and capped spills, from 7720000; the bridge alone | 24 | 8,267 to 8,069 | 1.1 to 1.2 | 7 to 6 | 4 to 3 |
| the same from 7720024; both changes, as in the rows below | 24 | 5,744 to 5,520 | 1.7 to 1.9 | 7 to 7 | 2 to 2 |
| few boxes behind a high set-point at noon, from 7730000 | 24 | 82,179 to 81,396 | 2.6 to 3.1 | 17 to 17 | 11 to 10 |
| J1 with 50 boxes at noon, 400 s | 3 | 126,780 to 119,611 | 9.6 to 12.6 | 3 to 3 | 3 to 3 |

Seed 7730001 is newly `out too often`. No run has `futile curtailment`.

**Its cost.** A futile trial spills up to a third more sun. The pin of fifty boxes on J1 shows its harm 15 s later, so its run now lasts 105 s instead of 90. Over 600 s, that run went from 204,585 bus-seconds to 158,399, and from 3.8 kWh to 5.0.

**Still open.** A zone whose buses the model takes for held never begins its trial, and one that the model takes for futile ends it though it helps. A later trial lasts 30 s, so it does not renew the audit's finding, which lapses after 20 minutes.

**Tests.** `test_what_the_curve_would_curtail_is_neither_unfair_nor_futile`, `test_an_island_of_epri_j1_spills_nothing_needlessly` and `test_only_as_deep_a_spill_that_does_better_takes_that_finding_back`.

## Over an hour

Four feeders with few boxes behind a high set-point, in broken cloud (7730001, 7730007, 7740000 and 7740001), went from 214,822 bus-seconds to 214,582, and from 1.44 kWh to 1.49. Three break a promise either way.
Seed 7740001 pushes buses out for 313 bus-ticks, from 216, in one draw. That was not traced.
In four more draws it went from 256 to 189, from 183 to 187, from 60 to 205 and from 163 to 163, so the draws differ by as much as the change does.
