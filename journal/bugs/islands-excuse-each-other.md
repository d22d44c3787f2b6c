# Islands excused each other's spills

**Seen.** A silent roof spilled all its sun with its bus far inside the band, and kept promise 6 because a roof on another branch needed a spill. Fifteen roofs that held their bus at 1.01 pu kept it too.

**Cause.** An island that could be spared alone was excused if any bus of its zone would be out without everybody's spills.

**Fix.** The promise asks of each group alone. No silent design can meet that where many roofs hold a bus just in band: each could be spared, and all see the same voltage. Only that case is left.
The bus must be the island's own, within 0.01 pu of the edge without its spill, out without everybody's, and not held upstream for this island. Any other island can see that it may let go, so fallback excuses that move too.

**A wrong guess.** Roofs near the source were once thought to be "doing their share" for far buses. Promise 2 asks nothing of a group for another's buses.

**Tests.** The two on islands in `tests/audit/test_excuses_by_others.py`.

**What it shows in control.** On the IEEE 8500, 11 silent roofs keep spilling about 8 to 14% at 1.047 to 1.049 pu, where their buses would be at 1.0488 to 1.04999 with no spill anywhere (`test_the_ieee_8500_spills_nothing_needlessly_in_a_silence`).
