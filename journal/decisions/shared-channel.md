# The shared channel

## Problem
Links had no bandwidth, so no run could show a message storm, and `validate` counted 8 links where 78 to 356 radios are in range.

## Design
- Access is unslotted CSMA in continuous time. A step is no longer than the shortest frame, so each radio has one try in it that can
  succeed, and only those tries are taken one by one. A plain event loop in the tests gives the same start for every frame.
- Reception is one rule: 10 dB above the noise and the sum of all that overlap. Half duplex, capture and hidden terminals follow from it.
- No process owns the air. Every draw is a hash, and each host plays through all radios within 2.5 ranges of its own.
- The log's silences are those of an idle channel. Otherwise a rule could jam its way into the excuse for a silent device.
- Overhearing, and a newer frame in place of a waiting one, are a rule's own choice: `ratio` keeps state for each link and would break.

## Checks
Against ns-3.37's lr-wpan, with the same places, frames, rate and timing; 4,000 frames, seed 11. Share delivered, ours / ns-3's:

| load | all in range | street | town |
|---|---|---|---|
| 5% | 0.997 / 0.997 | 0.963 / 0.982 | 0.887 / 0.966 |
| 25% | 0.967 / 0.975 | 0.818 / 0.899 | 0.571 / 0.818 |
| 50% | 0.901 / 0.912 | 0.652 / 0.750 | 0.349 / 0.616 |
| 100% | 0.663 / 0.671 | 0.408 / 0.493 | 0.185 / 0.370 |
| 200% | 0.304 / 0.332 | 0.221 / 0.270 | 0.099 / 0.203 |
| 400% | 0.120 / 0.134 | 0.138 / 0.216 | 0.064 / 0.122 |

Over seeds 11 and 12, ours less ns-3's runs from -0.266 to +0.002, and the limit is +0.05. The gap opens only among hidden terminals. Two
likely causes, not measured apart: lr-wpan spreads its signal and so needs far less than FSK's 10 dB, and we add up all frames that overlap
one, even those that do not overlap each other.

`run` against `simulate`, on `fsk150`:

| | load: median, worst, worst second | longest spell | fair after |
|---|---|---|---|
| `noon:1425` at 993856f0, in a storm: `run` | 52%, 104%, 268% | 0.9 s | 8.8 s |
| `simulate` | 52%, 107%, 282% | 0.9 s | 8.9 s |
| the same at 72df5910, lean: `run` | 5.0%, 8.1%, 32% | 0.8 s | 2.7 s |
| `simulate` | 4.7%, 7.6%, 31% | 0.8 s | 2.8 s |

## Attempts to break it
Ranges of 1 m and 1,000 km, `loss = 1`, rules with no frames or with addressed ones, and 7 hosts in place of 3 all ran. `duplicate` and
`delay_ms` change nothing, in the table or in an event. One fault lay above the channel: an agent's record can have 24 parts, which were
queued at once, and a queue holds 16, so such a record could never arrive. Parts now go two to a tick.

## What `validate` predicts
One rate for every radio was 20 times too high once the protocol was lean. It now runs the survey, and takes a rate for beacons, a share of the air for the rest of a crowd,
and a rate for radios in no crowd. Those were read off `small`, `cloud:300`, `cloud:1425`, `noon:1425`, `big-zone:1200` and, for sections, the IEEE 8500. On others, at 72df5910:

| worst place | real | predicted |
|---|---|---|
| J1's noon with members, `fsk150` | 31% | 44% |
| the IEEE 123's cloud with members, `fsk150` | 20% | 28% |
| its noon with its own regulators, `fsk50` | 20% | 11% |
| `big-zone`, `fsk150` | 10% | 10% |
| `split:950`, `fsk150` | 7% | 8% |
| `crashes:950`, `fsk50` | 13% | 12% |
| `short:640`, `halow` | 7% | 6% |
| `cloud:950`, `wisun150` | 28% | 19% |

The warning moved from 30% to 50%, since the IEEE 8500 keeps every promise at 40%. It does not foresee that the last of these is unfair.
