# A restart amid reversals spilled sun

**How it showed.** A host was down for about 2 s while its sunny zone reversed and came back. The whole zone then spilled some 40% of its sun for up to 30 s, with every bus well inside the band.

**Cause.** A restarted lane takes its own output for what its zone is doing. A change for [wide zones](../decisions/wide-zones.md) renewed that guess at every tick until the lane had a plan, so that the plan would not dip.
The output was from before the reversal. So a lane that read 1.10 pu while its zone still injected took the vars for spent, and claimed a spill.

**Fix.** The guess is renewed only while the lane knows of no shock, its bus is in band, and the plan agrees with its output.

**Test.** `test_wide_zones.py`. On 16 zones of 200 to 700 devices that guided no change, each with such a restart:

| | broken | harm | kWh curtailed |
|---|---|---|---|
| de81874 | 0 | 0 | 18 |
| before the fix | 4 | 3 | 119 |
| after | 0 | 0 | 19 |

**What failed.** The band alone, or agreement alone, left spills of several times the usual. To guess only once, as de81874 did, was unfair in 5 of 6 zones with two strong inverters, against 1.

**Later.** In 2 of 16 other such zones, devices part for 1 to 3 s when fairness is due; de81874 kept both. One (721904) is [traced and mended](four-wrong-spills.md); the other was not run again. To make no guess at all where the output harms the lane's own bus did not help.
