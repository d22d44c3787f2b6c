# A thinner guard left dead roofs high for longer

**Found by** a review of a pin that had grown: the street whose far half is dead went from 95 counts to 447.

**Cause.** [A spill's guard was cut](margins-by-measured-output.md) to a quarter of what the spill does. A spill does little for a dead roof, so its guardian kept only 0.0012 pu. But that roof's voltage is an estimate, and others may lie beyond it.

**Fix.** A lane whose highest bus is a surely dead ward's keeps the whole guard again.

| | before | after |
|---|---|---|
| that street, counts | 447 | 22 |
| 12 draws of it, counts | 5,702 | 722 |
| 600 fresh streets with dead roofs: broken; kWh spilled | 43; 101.5 | 42; 103.6 |
| 160 fresh runs with a dead host, broken | 4 | 4 |

None broke anew. Three in five streets have real meters.

**Wrong at first.** Keeping it for any missed ward deepened the spill for a housemate that had yet to be installed. Keeping it only for a dead far ward did nothing, since this guardian's links end at its near one.

**Test.** `test_a_street_whose_far_half_is_dead_is_held_in_time` in `tests/control/test_weak_streets.py`. It is still an expected failure, bounded at 30.
