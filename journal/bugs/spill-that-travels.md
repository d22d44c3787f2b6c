# A spill that has been taken back travels on through a very wide zone (open)

**Found by** the campaign: `hardware` 9500026 and 9500152 spill needlessly for over 30 s.

**Cause.** These zones have over 200 hops, and take a minute to cross. A shock, or the end of a silence, brings a claim for a spill, which is soon taken back. But the reset travels no faster than the claim.
So a wave of spilling devices moves through the zone: in 9500026 a tenth of them, each at -1.59 for about 12 s. A [lease](spill-outlasts-its-need.md) does not end it, since it must last for a crossing.

| tried | mends | costs |
|---|---|---|
| A lease of 25 s at any width | both, and `brief` 900504 | 455019 is unfair |
| The same, only within 12 s of an unplanned change | 9500026 and 900504 | Of 140 fresh big zones, none changes its verdict. But of 80 that need a spill from the start, or nearly, 44 break a promise, for 43, and the breaches of 18 grow while those of 8 shrink |

Neither was kept. A lease that ends on its way voids a spill that is needed, and the zone then rings.

Those 80 were `hardware` from 9840000 with `big-zone`, with no events, and with the source set so that they need a ratio of -0.95 to -1.5. That 43 break a promise is itself open: 39 are unfair, and 27 out too often.

**Test.** `test_9500026_spills_nothing_needlessly` in `tests/control/test_causes_on_hardware.py`.
