# Curves and caps that were not put back, or not as the answer said

Found by reading, then shown on the bench in `tests/agent/test_standby_mishaps.py`. None was in a release.

| what happened | cause | mend |
|---|---|---|
| A release was acknowledged with the roof still capped at half, or the agent's curve enabled. The record then forgot the installer's values | A refused value was only logged. That is harmless for a control, which is disabled | The release waits, says why, and tries again at doubling gaps. A value set by hand ends the wait too |
| A frozen box's cap landed after its replacement's release, and halved the roof for good | Only late commands were taken back | So are caps. A late write to a curve still stays |
| A paused battery that was cut to 0.56 kVA gave 1.03 kvar | The pause put back an installer's curve that overrides commands. Any other passed the cut once a command lapsed | There, and under a cut, it goes back switched off, until a retirement or release |
| A release that was cut short left the installer's curve with the agent's response time | Both used the same stored curve of model 126, and the half-written one passed for another client's | The agent's goes off first. A disabled curve with known points is nobody else's |
| A curve that an installer had just adopted was lost | Each command's `AdptCrvReq` 0 wiped it out, and the curve was read once a minute | It is read before each such command. One that is adopted between that read and the write is still lost |
| A retirement never ended | The installer's curve had the agent's voltages | Only a difference from what was found is due |
| After a cut to 0 the roof could no longer be driven | The inverter rounded 1 W to 0, which passed for kept, but means "not stated" | It is taken back, and a limit holds the cut |
| `standby` claimed a curve and a cut under a pause, or with no write to spare | It read only the record | It says what was last seen |
| A release under a stand-in serial number spoke only of timers and modes | | It names the units that keep a curve or caps |

## The trial cap stays

A cap or a standby curve is of use only because it outlasts its box. To see that it works, the probe must put one in force that moves the output, and a box can die just after any write.
So every trial can be left behind, and only no trial leaves nothing. Both ways to have none were built for the caps. A 5 kW roof was cut to half under a cloud, its box died, and the sun came out:

| way | cap that a death in the probe leaves | it obeys its caps | it ignores them |
|---|---|---|---|
| the trial | 3.5 kW, for an output of 4 | 2.49 kW | 4 kW, as the answer to the cut had warned |
| no trial, and no caps | none | 4 kW, as warned | not run, since none is written |
| no trial, and caps are trusted | none | 2.49 kW | 4 kW, with no warning |

Each passes a cut, where the trial only costs sun until the box or its replacement starts. Neither was kept. The trial curve gives at most half of the vars, and is pinned beside the cap in `tests/agent/test_standby.py`.

These were weighed by argument:

| option | against it |
|---|---|
| lower `WMax` by a tenth, and watch a timed limit in percent follow | It shows that percentages count from `WMax`, not that it caps, and nothing of `VAMax`. In weak sun the step is 1% of the rating |
| let the first real cut be the trial | A cut above the present output proves nothing, so its limit stays on and lifts an export limit. That is far more common than a death in those seconds |
