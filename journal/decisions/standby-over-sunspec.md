# What an inverter keeps when its box cannot command

A box that restarts while deaf, or on a full disk, gets no majority and writes nothing. Its inverter went back to its installer's curve, and its cut
lapsed: on a street of five roofs, 1.06 pu for as long as the radio was down, and 6.8 kW from a roof that was cut to 3.4.

## The curve

SunSpec does not say what happens while both a command of vars and a curve are enabled. The pilot's inverters now have all three possible habits.

| habit | hand-over |
|---|---|
| the command wins, as the pilot's models had assumed | its own revert timer is enough |
| the curve wins, as in OpenDER | model 705 only: `AdptCrvReq` 0 with each command, and `RvrtCrv` after `RvrtTms`. Only model 712's text gives 0 that meaning |
| the command disables the curve | none. The probe finds that, and puts the curve back |

Commanding by a flat curve, adopted at each poll, would need no such reading of 0, but writes a curve every second. It was not built.

The real curve gives nothing in its dead band, where most probes happen. So the probe first sets one with the same voltages and half of the vars toward 1.0 pu.
An agent's curve is known by those voltages, which a cut does not change.

## The cut

| option | |
|---|---|
| `WMaxLimPctRvrt`, with `WMaxLimPctEnaRvrt` 1 | 700 series only. A limit would stay enabled, which the lease takes for another client's, and which lifts an export limit. Not built |
| find the export limit by trial: enable the cut's limit, and see whether the output rises | Begun and dropped. It sees nothing unless the export limit binds just then, and that limit moves with the home's load |
| **the settings `WMax` and `VAMax`** | No timer and no enabled limit. A roof with a 2 kW export limit that is cut to 3 kW gave 2.99 kW, and now gives 2.00 |

A later start must tell an agent's cap from an installer's. A signature in the last digit needs no state, but would take one in ten of an installer's computed values for
an agent's. So each value goes into the record first. That also solved a second problem: these writes have no timer, so a replaced box must make none, and it cannot store.

A fleet that is re-rated every 5 minutes would write flash 105,000 times a year. So writes are rationed to one an hour, with 24 to spare.

Batteries get no caps. A dead box would leave a home that is off the grid with a fraction of its power.

**A spill still lifts an export limit if the home's load falls.** Caps cannot follow a spill without wearing out flash. A site meter would show the rise a poll late, but
the agent knows one Modbus unit and no meter's sign, and none of the driven makes' models has a meter in its map. That was not built.

## The inverter as a witness

For an inverter with no curve: the box leaves a mark of its record in a spare register, and a deaf box whose disk matches the mark droops by itself.
`benchmarks/models/inverter_witness.m` holds in all 1,806 states, and fails if any one of these does not:

| it needs | in the field |
|---|---|
| a register with more values than there are changes | model 123 has at best a disabled power factor, with a few hundred |
| no answer until the mark is written | an inverter that sleeps or has failed could not be retired |
| a mark that never goes back at a power loss | no probe can show that |
| looks that restart no timer | a Fronius's do |

Fronius is the one driven make with no curve, and it fails the first and the last. So the witness would weaken durability just where it is needed. It was modelled, and not built. No quorum changed.

## Results

One run each, on real processes. "Out" is the time with any device's bus out of band.

| | without the curve | with it | the cut roof |
|---|---|---|---|
| five deaf boxes restart; 70 s | out 57.5 s, at 1.059 pu, on IEEE 1547's curve | 0 s | 3.38 of 3.40 kW either way |
| a box restarts on a full disk; 30 s | | 0 s | 3.38 of 3.40 kW |
| power cut, and three of five hosts have full disks; 36 s | out 36 s, at 1.078 pu | 1.3 s | 3.39 of 3.39 kW |
| power cut, and six hosts return 45 s apart; 227 s | | 2.2 s, the longest spell 1.3 s | the same |
