# A split outlasts its conflict

**How it showed.** A zone with a sunny and a loaded branch split at the start, with no conflict, and stayed split for 50 s after the real one had ended.

**Cause.** After a shock each side claims more than it needs. Once the limits cross, each side's lanes take their own ratio for the zone's, and the other side's push drags their buses.
So each overrates its need by the split itself. A need in the plan stands for a horizon and goes by shares, which cannot undo that in 30 s.

**Fix.** While the limits cross, each side's neediest bus holds a dated *cap* on that side's need (`corridor/caps.py`). It lowers the cap whenever it has room, and any bus that needs more outbids it.
On 900 seeds with opposed branches, that took fairness from 62 to 45 and voltage from 28 to 24. Test: `test_causes.py::test_a_split_closes_once_one_ratio_suits_both_branches`.

**The fix did harm once** (seed 420369). When a one-way cut healed, a cap from the other side told a high branch that it could bear 0.6, where it had been absorbing 0.7. Its lanes should have outbid that,
but they allowed for a step that was still arriving, however large. They reached 1.064 pu. That allowance is now at most 0.25.

| tried | result |
|---|---|
| Reset a side that has room | 9 mended and 4 new of 400. |
| Let districts lapse; let go faster in a split | 2 of 52; 2 of 18. |
| Ignore a neighbor that has long lacked what it was told, since it lies beyond a one-way cut | Mended 3 of 7 unfair seeds. But the side that hears then stops helping the other: a bus fell from 0.949 to 0.935 pu. Voltage comes first. |

**Still open.** Under a one-way cut, a group follows needs that are not its own, and the audit sees no conflict in it (400442). In a zone of hundreds, the first caps come too late (310438).
