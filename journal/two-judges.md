# The audit against the independent check

Balanced campaign seeds 710000 to 710299 under `corridor`, at f691dde, each record judged by both. They agree on which promises are broken in 293.
In 26 the audit calls fairness "excused" where the check says "kept" or "not exercised", which is a matter of words.

| seed | audit / check | why |
|---|---|---|
| 710012, 710022 | voltage broken / excused | Buses came back from a conflict and did not stay. The audit adds their short spells up; the check accepts the return. |
| 710223 | voltage broken / excused | Short spells add up while 28 of 29 devices are excused. The one that is not could have brought the bus in, which the check does not ask. |
| 710225 | voltage excused / broken | A shock throws a group that is rightly at its limit across the band. The check gives no new deadline, and no design could meet the old one. |
| 710287 | voltage excused / broken | Churn had split the zone, and the device that the check blames was in the other group. The check counts those links as up. |
| 710031 | fallback kept / broken | A silent battery tapers off at its floor, as promise 1 demands. |
| 710192 | fairness broken, out of reach / kept | Ratios of 0.77 and 0.66, 30 s after the last change, in a group that takes 36 s to cross. The check sees it too, on 6 ticks against the audit's 5. Under churn it cannot tell one group from two, and it printed "kept" for what it had not decided. It now prints "undecided" (`test_a_group_that_is_unfair_under_churn_...`). The first guess, that they date the change differently, was wrong. |
