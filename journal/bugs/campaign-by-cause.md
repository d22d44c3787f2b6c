# What the campaign still breaks, by cause (open)

**Found by** the outside check of 0a5b6a60, `control/campaign-seeds`. On fresh seeds, 9 of 800 `brief` from 9710000 and 28 of 400 `hardware` from 9720000 broke a promise.
After the mends for [dead roofs](rows-of-dead-roofs.md) and [the end of a silence](let-go-as-a-silence-ended.md) they were 9 and 29. The new one, 9720188, is a zone of ten with a biased sensor that stays split after a silence.

We traced 35 of these and of the published seeds. No cause has more than a fifth of them.

| cause | seeds | tried | outcome |
|---|---|---|---|
| A drift reaches the limit within about a crossing of its start | 9500431, 9500470, 9500629, 9500631, 9500723, 9710441 | To see a drift from 0.008 pu off nominal, not 0.02, and also while the zone gently lets go | None mended. 16 of 80 clouds over big zones were unfair before and after |
| An island stays split for the branch beyond a cut | 9500315, 9500489, 9710320, 9710626, 9710720 | Caps that close 85% of a split in a step, not 60% | Of 200 such runs, 3 mended and 2 new, with 6% more spilled |
| A spill in a conflict outlasts its need | 9710639, 9720206 | To end a trade as the low side's need falls from 1.9 to 1.4 | 9720206 still broke a promise. Of the 200, none mended and 1 new |
| An overloaded zone is late at its limit after a silence | 9500189, 9720003 | To keep a silent lane's push until its zone takes it over | It mended 9500532, but here the late devices are those that never pushed |
| A slow battery at its floor charges by 1 to 3 W, the tail of its lag | 9500014, 9720038, 9720141 | Nothing. Its command is 0, and one that hurried that tail would discharge it | |

The rest are single: limits that fade from 2 in a wide zone, mixed makes at a corner of the table, and false conflicts after reversals.

**Tests.** `tests/control/test_open_seeds.py` has a seed for each row but the second, which is in `test_causes.py`.
