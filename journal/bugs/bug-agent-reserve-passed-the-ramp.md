# A new reserve dropped a box's discharge at once

**Found by** the drill `agents-orders`, with seed 9601. `WSet` went from 1,684 W to 0 in 0.3 s, where the ramp is 1 kW a second.

**Cause.** The controller ramped down. But the last bound on each write took an ordered reserve for the battery's floor, and came after the ramp. The drill shows it only if the battery discharges just then.

**Fix.** The reserve bounds what the ramp aims for, a first command and the probe, but not a value that is on its way down. The battery's own floor still bounds every write.

**Cost.** A reserve is spent for the length of one ramp, as on hosts.

**Test.** `test_a_discharge_ramps_down_to_a_new_reserve`.
