# A raised battery threw its own bus across the band

**Found by** a tester, with generated zones that are short of capacity. A battery that was raised at a ratio of 2 took its bus from 0.94 to 1.146 pu.

**Cause.** The same ratio now stood for several times the power. Droop began only at the limit, and moved the ratio more slowly than the output still rose. No neighbor bore the reading out, so its claims were doubted.

**Fix.** A raised device knows its own wires. From its reading and its measured output it works out the ratio that would put its bus at the edge, and follows no further (`act/own_reach.py`). That only ever withholds help.

**Left.** A raised device keeps its ramp. One that needs 40 s to let go does harm after a step of the source, although it ramps down from the first second. A ratio can also [wind up while inverters re-enter](wound-up-spill-at-re-entry.md), and do harm as they arrive.

**Test.** `test_a_battery_that_is_raised_in_a_spent_zone_keeps_its_own_bus_in_band` in `tests/control/test_unlike_devices.py`: 1.088 pu before, 1.049 after. See the [paired counts](margins-by-measured-output.md#paired-counts).
