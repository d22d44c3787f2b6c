# Customers stayed high beside a row of dead roofs

**Found by** a tester of [the weaker standby curve](curve-took-the-sun.md). With three of six controllers dead, a customer stayed at 1.052 pu for 273 s. With one, the rest spilled 22% for nobody.

**Causes.** The curve only made these show.
- A ward's margin counted on every other device. With two dead in between, a guardian put its ward at 1.046 pu where it was at 1.050. Nor did it guard anyone beyond its four nearest.
- It reckoned a spill by its own bus's swing. The ward's is smaller, by the margin's own term for the reserve.
- The vars of a roof that fills its rating displace 10% of its sun, so the first 10% of a spill does nothing. It passed for help that the bus needed.

**Fix.** Commissioning gives each guardian a *row*: the neighbor that would be highest, and up to seven that help it (`commissioning/ward_rows.py`). While its ward is missed, it covers that one too, with the help of each silent one taken out (`sense/far_ward.py`).
That costs no frame: calls for a ward already set its neighbors talking. A surely dead ward's swing replaces its own, and margins and spills allow for displaced sun (`control/displacement.py`).

Generated streets of 6 to 16 homes, two thirds with 8 kW on 8 kVA, 60% with real meters and a quarter on `fsk150`. One to half of the roofs' controllers die. The 480 runs chose among the rows:

| | broken | late | needless spill | unfair |
|---|---|---|---|---|
| before | 75 | 38 | 32 | 0 |
| rows, and the ward's swing | 51 | 13 | 36 | 0 |
| that, with displaced sun in every use of the swing | 52 | 15 | 28 | 7 |
| displaced sun in margins, and 1.5 times the correction of the swing | 48 | 14 | 31 | 3 |
| **displaced sun in margins and in what a spill has done** | 48 | 15 | 31 | 0 |

On 240 others, rows alone took 28 to 25. To go back to the 44% curve took it to 46, of which 39 spilled needlessly, so the weaker curve stays.

On 200 fresh ones the fix took 22 to 19: late or short from 11 to 5, and needless spills from 12 to 13. The campaign did not move: 5 of 300 with a dead host before and after.

**What failed.** Taking the ward's swing on a hasty verdict: a live zone was unfair for 9 ticks, not 4.

**Left.** A row ends where the links do: beyond, a live island and a dead end sound alike. A roof that shares its bus guards no high ward, and rows of the dead are not used in a crowd or beside regulators.

**Tests.** `test_dead_roofs_that_fill_their_ratings_are_held` and `test_nothing_needless_is_spilled_for_one_such_roof` in `tests/control/test_weak_streets.py`, which also pins what is left.
