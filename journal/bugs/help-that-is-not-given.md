# One opt-out made a zone spill all of its sun

**Found by** the outside check of 0a5b6a60, `rule/opt-out-spills-all-sun`. One 5 kW battery opted out or was cut, and within 40 s every roof of its zone spilled everything. In `records/job-export-runaway-spill`, owners' exports did the like.

**Cause.** A roof's margin for an unmetered customer supposes that its housemate absorbs at the zone's ratio. That help was taken out only for a silent housemate. The error grows with the ratio, so near a source it runs away.

**Fix.** A device tells what share of its commissioned help it gives, in tenths, rounded up (`sense/shortfalls.py`). Its housemate takes the rest out of its margin. The share goes in the frame's field for a raised rating, whose values under 1,000 were unused and mean nothing to earlier releases. It adds kW to kvar, since the settings do not have their effects apart; to be exact would need new settings, and so a new preparation of every cluster.

**Cost.** A packed frame of such a device also carries that field. No stored format changes.

**Test.** `test_no_sun_is_spilled_for_help_that_a_housemate_no_longer_gives` and the next one in `tests/control/test_changed_devices.py`. The case now spills 0%, and its twin 3%.

## Paired counts

Seeds that break a promise, against 953e7a46. They were measured together with the fixes of [the raised roof](raised-roof-doubted.md), [the opted-out home](opted-out-home-in-silence.md) and [the reflex](reflex-in-silence.md), and not for each alone.

| scenarios | seeds | before | after | new |
|---|---|---|---|---|
| operators' and owners' acts on weak streets | 77000 to 77119 | 11 | 10 | 0 |
| the same on `small` | 78000 to 78079 | 4 | 4 | 0 |
| `hardware` | 7710000 to 7710059 | 5 | 5 | 0 |

Of the first two, about half have real meters, and a fifth a silence. On `hardware` no longest spell grew, and kvarh and the spill are the same to 0.1. So these show no harm from the fixes, and are too few to show a gain.

With the job's kW and [the deep cut](deep-cut.md) too, against f545c534:

| scenarios | seeds | before | after | new |
|---|---|---|---|---|
| acts on weak streets | 81000 to 81279 | 22 | 18 | 0 |
| the same on `small` | 82000 to 82099 | 3 | 2 | 0 |
