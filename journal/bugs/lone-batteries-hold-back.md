# Lone batteries held back when power returned

**How it showed.** Cold load returned at dusk before the mesh, with the roofs' boxes dead. Customers were out for up to 70 s, while the nearest battery stood at a ratio of 1 to 1.3.

**Cause.** Not its holding still, which was the first guess. A lane's margin covers the buses that are nearest to it while all its neighbors run, and it guards a ward only while it hears others.
So the bus of a dead roof was in nobody's care, and the battery took its own 0.956 pu for enough. Holding still stays: it is what keeps lone devices from hunting, and a far end that seems out now ends it.

**Fix.** Each controller is commissioned with `far_end_margin_pu`, the margin to the lowest bus of its zone and section. `sense/far_end.py` adds that bus to its care while it is alone and the bus seems out, for up to 12 s after, and for 40 s after a dead section is restored.
This replaces the margin at the limit that only a lone push used. A lone lane also leaps at a sag (`Solo.leap`), and aims 0.003 pu further in until it has settled.

| step, on 6 to 12 cold loads that guided it | broken | median spell where capacity suffices, s |
|---|---|---|
| before | all, by voltage | 7.8 |
| the push goes by the far end | 1 of 6, by voltage | 8.4 |
| the curve does too | 1 of 8, by fallback | 6.2 |
| the leap | 2 of 8, by fallback | 5.4 |
| the guard until it has settled | 0 of 12 | 5.4 |

With a cold load that outlasted the silence, the hand-over cut one seed's spell from 8.0 to 5.7 s. Of 40 staged restorations 24 broke before, 21 with the lone part, 17 with the 40 s, and 15 with the margin taken 1.5 times then.

| fresh seeds, real meters, one audit | before | after |
|---|---|---|
| 20 cold loads from seed 2001 | 8 of 8 other seeds broken | none broken; spells of 5.0 s at the median and 6.2 s at most, where capacity suffices |
| 40 `brief --with staged-restoration` from 7850000 | 18 broken, 13 by voltage | 10 and 7; 8 mended, none new |
| 30 `brief --with silent-zone` from 7870000 | 1 | 2: in 7870017 one device moves by 0.052 |

On the first 12 cold loads it cost about 15% more kvarh and a third more battery energy.

**What failed.**

- A fixed cap of 0.035 pu on the margin sent lanes near 1.0 pu to full headroom, and the first ripple past 1.0 ended that: 6 of 6 broke fallback. The cap is now the lane's own sag.
- An estimate that is always on in a silence. An idle zone is silent too, and lanes near the source then claimed in mild weather. They now assume no load, and wait until the far end seems out.
- Taking every switching for a restoration broke nine tests of transfers. So did the moment between a transfer's two reports.
- Using the estimate whenever a low ward is dead mended 1 of 40, and was left out.
- Beside members the estimate made a zone unfair after a silence, so there it is off.

**Still open.** A lane near the source hardly sees a cold load on the tail, and one above 1.0 pu may not push at all while it is alone. The audit calls both "not at limit", though promise 5 forbids the second push.
The 40 s stand for `boot_s`, which no controller is told.

**Test.** `tests/control/test_restoration.py`.

## A second look, at 200 staged restorations and 150 silences

**A zone let go of its far end as a silence began.** This was the cause of the device that "moved by 0.052". The far end came into a lane's care only once it seemed out. So a zone that was holding it up eased for 15 s, and pushed again after the 20 s that the fallback allows. A lane that injects over half of its headroom as the silence begins now has the far end in its care from the start.
Of 150 `brief --with silent-zone --without big-zone` seeds from 8360000 with real meters, 9 broke before and 4 after. All five breaches of the fallback went, none came, and it cost 2% more kvarh. Five seeds that had shown it elsewhere were mended too.

**The estimate counted on inverters that had tripped.** A margin takes the far end to have its share of the zone's sun and help, but a restored section re-enters up to 300 s later. The estimate now adds back 0.6 of both, and may reach 0.12 pu. On 140 restorations from 8330000:

| option | broken | by voltage | spell with capacity: mean up to 15 s, and 95th percentile |
|---|---|---|---|
| before | 35 | 23 | 5.88, 11.1 |
| 2.5 times the margin | 36 | 20 | 10.2 at the 95th |
| for 200 s, and not 40 | 34 | 21 | 5.73, 10.2 |
| a lone lane's cap at five times its sag | 35 | 22 | 11.9 at the 95th |
| **the tripped share** | 34 | 21 | 5.74, 10.2 |
| the same, with twice the margin | 35 | 21 | 5.75, 10.2 |

So the counts hardly move, and the reason is in who is running. Of the 34 in 200 that broke voltage:

| cause | seeds |
|---|---|
| a silent device above 1.0 pu is "not at limit", although the fallback forbids it to push | about 6 |
| a silent device near the source, at 0.975 to 0.995 pu, does not push | about 9 |
| nobody of the zone runs on those wires | 3 |
| boxes that have just booted or been healed are late, or a zone that hears underrates its tail | the rest |

The second group can lift the tail by no more than it may lift its own bus, which is up to 1.0 pu. Five of the 13 unfair runs are only "too often silent": their radios had too few live neighbors.
