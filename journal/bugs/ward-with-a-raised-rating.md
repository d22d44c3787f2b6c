# A dead roof whose rating had been raised stayed out of band

**How it showed.** The independent check's `third-at-noon`, seed 61: one customer stayed at 1.0503 pu for 36 s, while its zone rested at a ratio of -1. Operators had raised that roof's rating by a third before its host died.

**Cause.** A guardian's margin for its ward is worked out at commissioning, and no change of rating reached it.

**Wrong guess.** I took it for a result of the latest changes to spills, but the deaths alone did not show it.

**Fix.** A roof tells its rating in the low cap's place of its frames, and speaks often for 3 s when that changes: without that, a raise 1.5 s before its death went unheard.
Commissioning tells a guardian how far its high ward's own sun lifts that bus over its own, and it adds the raised share of that. A cut is not told, so runs with no raise give the same commands as before.

**Not taken.** Reading the rating from a copy of the ward's record: a guardian need not hold one, and a copy need not be in force.

**Cost.** Zones of 60 to 200 that need a ratio of -0.5 to -1.2 at noon. One or three of the ten highest roofs are raised by 20 to 100%, and lost 4.7 s before the sun breaks through. Each cell is before, then after.

| the roofs | N | broken | voltage | fairness | fallback | harm | kWh curtailed |
|---|---|---|---|---|---|---|---|
| die, alone or with a third of the hosts | 82 | 22, 3 | 21, 2 | 1, 1 | 0, 0 | 0, 0 | 137, 170 |
| are cut off, and alive | 58 | 1, 4 | 0, 0 | 0, 1 | 1, 1 | 0, 3 | 47, 74 |

A guardian cannot tell the two apart, and a ward that is alive helps itself. Its estimate of a raised one used to be too low, which hid that.

**Still open,** each as an expected failure: that spill; a roof that is nobody's ward, since wards are chosen by their first ratings; and a guardian that restarts after its ward has died, which forgets the raise.

**An upgraded cluster keeps the fault.** Its folder lacks `ward_sun_pu`, which then reads as 0, and a folder that is prepared anew is [another cluster](upgrade-step-for-hosts.md). Boxes get it when they are prepared again.

**Tests.** `tests/control/test_deaths.py`, from `test_a_roof_whose_rating_was_raised_before_its_host_died`.
