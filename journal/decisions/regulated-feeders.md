# The schedule rule on a feeder with regulators

**Problem.** On the IEEE 8500-node feeder the default rule holds the voltage in the cloud but is not fair, and breaks both promises
after the noon step. The current figures are in `docs/opendss.md`. The highest customers sit just below a regulator, where a zone's
swing is a fifth of that at the far end. Absorbing for them drags the far end down, the regulators tap up 15 s later, and the zone
must absorb more. Each tap run is a new disturbance, and the zone needs 18 s to cross.

| attempt | cloud | noon |
|---|---|---|
| As tuned on balanced feeders | 33 s spell, never fair | 107 s spell |
| Droop hands over to the group; its speed is scaled by the swing; taps are no trend; guard 0.005 pu | 6.4 s, 49% fair | 17 s |
| Closing a split with a reset | worse: the split grew from 0.4 to 1.0 wide | no change |
| Guard 0.003 pu, and a tenth of the droop credited to the zone (kept) | 3.5 to 4.5 s, 68 to 74% fair | 17.5 s |
| Droop aims 0.008 pu deeper, more than a tap; the whole slack is let go | 3.1 and 5.0 s, 53 and 50% fair | still late |
| The same, letting go 1.5 times the slack | 3.2 and 4.8 s, 41 and 66% | still late |
| 0.012 pu deeper, and 0.3 of the trend | 8.5 and 5.7 s, 54 and 60% | still late |
| 0.008 pu deeper, and a guard of 0.007 pu | 5.2 and 3.1 s, 60 and 59% | still late |
| Zones that end at regulators | 2.0 s, all promises kept | over an hour the sections fight: 131 s |

Pairs are seeds 1 and 2. I expected quicker letting go to help, since the plots showed the zone absorbing with 0.01 pu to spare. It
made things worse: the slack is the regulators' next step.

No gain fixes it, because the controllers do not know that a tap is coming. What came next is in `own-regulators.md` and `member-taps.md`.
