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
