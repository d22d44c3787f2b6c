# What the simulated inverter does with odd commands

These choices have no benchmark. Each had another reading, and the reason is what that reading would have hidden.

| case | chosen | the other way, and why not |
|---|---|---|
| a command is NaN, infinite or over 1e9 kW | accepted and recorded as it came; acts as zero | Refusing it hides a controller's bug from the audit. Letting it through makes every voltage of the region NaN for good, by way of the lag and the charge, and hides every other breach. |
| several commands for one device arrive between two ticks | taken in order of arrival, as if one by one | Taking the newest is quicker, but the verdict would then depend on how datagrams were grouped. A seeded test holds one batch against single commands. |
| the set-point changed after the cited measurement | refused | The controller counted its ramp from the echo, so accepting could double a step. The cost: a controller that is always a tick late gets every other change through. A command that changes nothing outdates no echo, so a steady one loses none. |
| the tick of expiry | held at an age of 2.0 s, first step down at 2.1 s | This is a ramp that begins at 2.0 s, sampled. A tick sooner would flatter the charge guard. |
| the lag of solar | on the command only | Lagging the output would smooth a step of the sun, and make every scenario easier. |
| the simulator restarts | epoch, version, scale and counters come back; set-points are zero, and older measurements cannot be answered | A restored set-point would need its expiry restored too, across a gap of unknown length. |

The lag keeps the gap to the set-point, not the output, and drops it below 1e-7 kW. In single precision an output would
stall a few units short of its set-point, and a gap left to decay would end in subnormal numbers.

One mistake was found by reading: after a restart the record's `epoch` column fell to 0 until the next command, which
looks like a fence that failed. It now starts from the restored epoch.
