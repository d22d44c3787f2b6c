# Saying what cannot work before a run

**Problem.** A run of Harrowmere takes minutes, and an engineer should not wait that long to hear that a feeder has too few
inverters. The check runs before every run, so it has to be far quicker than one.

The weather is linear between the ends of its ramps, so the extremes lie on a few ticks. The check solves those without
control, picks each zone's worst, and there solves the five corners of the ratio table. It uses the audit's groups, flood and
test for conflict, so the two cannot disagree on a definition. It takes 0.09 s on Harrowmere, 0.9 to 1.5 s at 114,000 devices,
and at most 0.06 s over 500 campaign seeds.

## Against the audit

On campaign seeds 1 to 150 under schedule consensus:

| | warned, and the audit agreed | warned only | audit only | neither |
|---|---|---|---|---|
| too little capacity | 10 | 0 | 10 | 130 |
| high and low together | 12 | 5 | 0 | 133 |

Nine of the ten misses have a cut or a silent zone, where an island or a lone device is short although its zone is not. The
tenth starts with full and empty batteries. Four of the five lone warnings of conflict have a cut or a silence too. Following the
groups through every cut would be most of an audit, so the check leaves it out and the manual says so.

On the IEEE 8500 the capacitors that it says will close on the fleet's absorption, three in full sun at full load and eight at noon, are just those that
close in 330 s of simulation (67916d6).

## What failed
- Thinning a long profile evenly stepped over a one-second peak. Each event's highest and lowest points now go first.
- On an unbalanced feeder the phases push against each other, so all at their limit is not the best that one can do. Trying
  each phase alone as well took 0.6 of 1.5 s on the IEEE 8500-node feeder. It is now tried only where all together fail.
- A warning for every zone that takes over 10 s to cross would fire on reference scenarios whose buses need only the devices
  nearby. The check asks instead whether the devices within 10 s of the bus suffice.

## A wrong warning that was right
On the embedded `short` it said that F06 was short of capacity for a bus of F03. The check was faithful: "electrically nearest"
was measured in per unit, where one service drop outweighs 80 km of line, and 1,397 buses of the reference tables belonged to
another feeder's group. See [nearest-device.md](nearest-device.md).
