# The central controller of `compare`

The audit already works out the least effort that a common ratio needs. Printing that as a row would have given a bound
with no lag, no ramp limit and no time out of band, which nothing could approach. So the central controller is simulated:
the audit's solver picks each zone's ratio, and the ordinary guards, registry and inverters carry it out.

That plain version was not a bound, in three ways. Each was found by putting its row beside the other rules'.
All figures are from `fairvolt compare SCENARIO --rules central`, seed 1, with the named constant changed.

## Aiming at the edge is aiming just outside it

Output lags the command, so under a moving cloud the voltage trails the aim.

| margin (`_DRIFT_PU_S`) | `cloud:1140`, longest spell | kvarh |
|---|---|---|
| none | 20.2 s, promise broken | 4.10 |
| **0.0006 pu**: 0.002 pu/s over the lag and a tick | 0 | 4.97 |

## Droop beat it after a step

On `small` it was out of band for 1.0 s, and `ratio` and `schedule` for 0.8 s. I had assumed that the right ratio, sent at
once, was the quickest possible. But the lag approaches its aim ever more slowly, and droop asks for too much at first.
It now aims further in while a zone is out.

| aim while out (`_HURRY_PU`) | `small`, longest spell | `noon:1140`, longest spell | kvarh | curtailed kWh |
|---|---|---|---|---|
| 0.0006 pu, as otherwise | 1.0 s | 1.3 s | 52.85 | 0 |
| 0.005 | 0.7 s | 1.0 s | 52.88 | 0 |
| **0.01** | 0.7 s | 0.9 s | 52.90 | 0 |
| 0.02 | 0.6 s | 0.9 s | 52.91 | 0.005 |

0.01 is the largest of these that spills no solar. `schedule` also took 0.9 s on `noon:1140`, but 803 bus-seconds against 613.

## Perfect agreement was unfair

On `short:1140` it broke the fairness promise for 6 group-ticks. One feeder's load step moves its neighbors by less than a
shock, so they get no 30 s of grace. Their ratio jumped at once, and quick inverters got there before slow ones. It now
hurries only for 10 s after a shock or a change of members, and otherwise moves at the pace of the zone's slowest device.
With that it kept every promise on `small`, `short`, `big-zone`, the 1,140-device forms of the other scenarios, and the
IEEE 8500 cloud with 3,000 devices.

## Spreading the work

On `cloud` with 4 cores, rules side by side took 51.8 s (144 s of CPU). Rules in turn, each with its four regions side by
side, took 53.5 s (171 s), since regions stepped as one batch are cheaper. So rules run side by side, and only cores beyond
one for each rule go to regions. The slowest rule, `ratio`, then sets the time: 46 of 47 s with 5 cores.
