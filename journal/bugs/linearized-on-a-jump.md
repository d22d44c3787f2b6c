# Swings were up to four times too large

**How it showed.** On EPRI J1 from noon, seven roofs on one service held their whole phase at a ratio of -1, with its highest customer at 1.037 pu. They estimated an unmetered neighbor at 1.19 pu, who had 1.02.

**Cause.** A load of OpenDSS's model 4 jumps at `Vmaxpu`, and the simulator spreads that jump over 0.001 pu. If a run opened with a load inside that step, the lasting linearization took the jump's slope, which is about a hundred times the usual one.
Their swing was then commissioned as 0.39 pu, where the wires give 0.10, and their margin as 0.17 pu for each unit of ratio. The audit's linear what-ifs used the same response.

A feeder that opens near 1.05 pu has many chances. Of nine openings of J1 that were looked at, four had a zone's swing of 0.18 to 0.39 pu, against 0.15.

**Fix.** In that linearization, a load on so steep a piece counts as an impedance. The power flow is as it was.

| J1 from 12 h, 18 minutes, all boxes, two seeds of clouds | bus-seconds | sun lost | tap moves |
|---|---|---|---|
| before | 1,982; 4,774 | 1.3%; 2.5% | 98; 96 |
| with this alone | 1,058; 2,830 | 0.0%; 1.1% | 50; 60 |

A test on a small feeder showed nothing: a lone load skips its jump, since the drop in its power lifts it past. So the test commissions J1.

One test had pinned J1's highest tap at 6 under an inflated swing, and it is now 7. The sum of all positions is 11 either way, and 28 without the guard that yields, so that test now judges the sum too.
