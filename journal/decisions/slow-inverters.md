# One ratio on inverters of different speeds

**Problem.** In 13 of 43 failures with real hardware, every controller followed the same planned ramp, and the outputs still spread by 0.04 to 0.07. One make was a second behind another.

| option | misses of 300 (`hardware`, before: 48) |
|---|---|
| **Each lane reads the plan ahead by its own inverter's delay** | 43 |
| and releases are held to 0.03 of ratio a second | 43 |
| and raises are held to 0.04 a second | 42 |

The plan is known in advance, so the head start costs nothing and needs no model. The caps were the obvious cure, and bought nothing once it was there. A wrongly commissioned lag is not helped.

## A stuck sensor on a real meter

A reading that repeats was taken as stuck only on a quick, fine meter. On any other it was believed for good: stuck at 1.052 pu, it held a zone at a ratio of -1.1 to -1.7, and broke three promises.
Such a reading now counts as stuck once the zone has moved its bus by 0.008 pu and four steps, and twice the inverter's delay has passed. A wrong verdict ends with the reading's next change.
With a stuck sensor in each of 80 scenarios, misses went from 15 to 11; 300 others were unchanged but for one.

## Leaving the reserve

The head start moved a fade two seconds earlier, and the independent check then caught `short` with real meters unfair in its last second. The fault was older: a battery near its floor has a limit of fifty times its headroom,
so the tail of its lag is still a tenth of that headroom when everyone's vars have begun to fall. A fading need now stays one more knot at the end of the headroom.
