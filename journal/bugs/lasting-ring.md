# A feeder that rang to the end of its run

**How it showed.** With real meters, `feeders` seed 7720138 swung from 0.85 to 1.17 pu from a sun step to its end, with a spell of 89 s. Its swing is commissioned at half of the truth, so every correction overshot.

**Fix.** `sense/ringing.py` cuts a lane's voltage into legs between extremes. After three legs in a row that are each over 1.2 times what its ratio should have done, the lane multiplies its swings by 1.7, up to 3.
The first leg must be its own doing, and a sudden step ends the count. Each quiet quarter of an hour divides the multiple by 1.2.

Six ringing seeds with real meters and own regulators (7720138, 7720015, 7720064, 7720118, 7810021, 7810077), which guided the parameters:

| detector | longest spell, s | voltage broken | harm | tests that it changed |
|---|---|---|---|---|
| none | 89 | 6 | 6 | |
| its own correction, and any rebound of 0.02 pu within 12 s | 18 | 4 | 3 | over 30 of 1,243 |
| one leg of 0.03 pu over 1.5 times its swing | 14.5 | 5 | 5 | 7 of those |
| two legs over 1.2 times | 25 | 6 | 5 to 6 | 5 of those |
| **three legs** | 24 | 5 | 6 | 2, where it is now off |
| four legs | 23 | 6 | 6 | at least 1 |

**What failed.** The eager detectors looked best on the ringing seeds, and harmless on 32 with a low swing and 40 with reversals. But a sound zone overshoots once by design, and a trial spill rebounds by design.
A zone that then trusts too large a swing lets go of a spill too slowly, so they caused needless curtailment and late buses in a dozen tests.
The first version also took the most help since the last turn for the help at the extreme, so that any cloud counted as the lane's own doing.

**Where it is off.**

- Where vars backfire, capacitors make the legs. With the detector on, the IEEE 8500's light noon with real meters had a late bus.
- Beside members it ends the ring of `feeders+hardware` seed 9501025, whose inverters cease: 365 bus-seconds for 966, and 12 late ticks for 160. But the zone is then unfair for 285 ticks, where the ring's shocks had kept fairness from being due.
  That is probably the better run. Turn `damps_rings` on there once that unfairness is traced or accepted.

**Still open.** The detector needs three half swings, so 7720138 rings for about a minute, and all six seeds still break a promise. 7720118 is a fight between phases in a deep spill, which begins in its last 25 s, and 7720015 is too slow a swing to count.
A multiple does not outlive a restart, and does not reach the fallback's curve. The next step is to tell it to the zone, so that one lane's evidence is enough.

**Test.** `tests/control/test_ringing.py`.

## Two more ideas, and neither gained

On the six seeds above and three more that overshoot (8340138, 9340001, 9340031), with own regulators and real meters:

| option | broken | by voltage, by harm | mean longest spell, up to 15 s | bus-seconds |
|---|---|---|---|---|
| as it is | 7 | 5, 5 | 6.8 | 1,183 |
| every lane takes its zone's largest multiple within a second, for free | 7 | 6, 5 | 7.6 | 1,140 |
| one leg counts if it is over 0.08 pu and 1.4 times what was expected | 7 | 5, 4 | 6.7 | 1,201 |

The first is the most that a field in the frame could give. A ring moves every bus of a zone, so sharing seems to tell nobody anything new. The second also left 60 `feeders --with low-swing` seeds at 17 broken. Most breaches come in the first overshoot, before there is anything to learn from.

What kept 7720138 going was [a reset that took all help away](../decisions/slow-loops.md).
