# Batteries keep their owners' jobs

**Problem.** Every simulated battery was idle without control, so no promise and no account had been judged against what batteries really do.

## A real inverter hides its job

Two designs ran in `pilot`, once each: 24 homes, 8 batteries, of which 5 on `WSet` and 2 on model 124 had a job. *Bounds* adds the table's kW to the job as last seen
(41595e73). *Vars first* commands no kW up to a ratio of 1.

| case | design | longest spell, s | bus-s out | kvarh | highest ratio | kWh by which jobs were changed |
|---|---|---|---|---|---|---|
| `cloud-programs` | bounds | 0 | 0 | 0.69 | 0.42 | 0.086, of which 0.066 against the zone's need |
| | vars first | 0 | 0 | 0.65 | 0.38 | 0 |
| `noon-programs` | bounds | 2.3 | 10.1 | 0.77 | 0.45 | 0.689 |
| | vars first | 2.8 | 16.6 | 1.17 | 0.75 | 0 |

Vars first was chosen, at the cost of half a second and half again the vars at noon. Self-consumption answers a cloud as the zone would wish, and a fixed power held it back by up to 1.4 kW.
The guess had been that model 124's bounds would be harmless. In the cloud they nearly were (0.7 Wh), but at noon a tariff began under a bound, and its battery ended 6.5 kW from job plus command.
Both runs with bounds broke fairness, since no controller can add to a job that it cannot see.

Vars first leaves the promises' table too, but by a rule that the audit can hold it to: `h = 0`. So it is a column, `vars_first`, which `prepare` and `pilot` set for each battery with a job. In the reserve, bounds still apply.

## The simulated job

It is a function of the present weather and charge, with no lag. A restarted grid process then has nothing to recall, and a tariff is the sharpest step that it can be.

Near an edge of the charge the job makes way for the command, so that the two together use no more than would last 30 s, or the command alone. The controller's stopping rule then holds unchanged, and a bad command still shows.
Letting the inverter guard the sum was rejected, as it would hide one.

## Finding the job

A controller takes a model of its own commands out of the output. On 120 `hardware` seeds from 44001 with the trait, the first version failed 20. Three causes were new:

| seed | cause | remedy |
|---|---|---|
| 44087 | With a wrong lag, the model's error passed for a change of job. That hurried the battery ahead of its group. | The lag is learned from the vars, which no job touches. |
| 44103 | At the rating, the output hides how far the job has grown. The estimate closes in by `1 - u` each round, and a quicker search would give too little meanwhile. | The audit allows for the job that the output showed. |
| 44004 | The audit lost a rounding allowance where a job had left no headroom. | Put back. |

A whole day then showed a fourth. The audit had let the job that a battery may still answer fade by the inverter's lag. But the headroom is the smaller of two terms, so it jumps as a job at full power begins to fall,
and the output lags that jump. The audit now allows for any job of the last poll, delay and four lags. Six minutes with filling batteries went from 17 unfair ticks to none.

## The ramp after a restart

The first guess was that a start cannot tell a job from the tail of a command, so control and audit both ramped from the set-point. That hid breaches of promise 1: in 6 of 25 runs
(20 homes, five kinds of inverter, five crashes), a first command lay up to 3.4 steps from the output.

One reading cannot tell them apart, but beside a steady job two can: a tail fades at a pace that tells its size. So a start now waits until that pace is small, and keeps half a step for its error.
That mended all 6. One other run then broke, with a lag recorded at half the truth.

The output is job plus tail, and nothing bounds how a job moves. So a job that falls as a tail rises gives the readings of a steady job with no tail. A job that makes way at the rating or at an edge of the charge does just that.
A lag that is not the recorded one makes a tail look like another. And a real inverter shows no job under a command. No reading decides these cases. Only waiting out the largest possible tail would,
which takes several true lags: over 10 s with real meters, and without bound if the lag is unknown. They stay exceptions, and the audit allows no more than the way to the set-point.
It takes `vars_first` for a real inverter, and any `lag_error` for an unknown lag, which is wider than need be.

The price is time. With real meters the first command, vars included, comes 2.6 to 8.1 s after the start, where it mostly came after 0.2 s; with quick inverters nothing changed.
Longest spells in seconds, where all batteries with jobs crash within 4 s of a tariff's start:

| seed | 1 | 5 | 12 | 17 | 20 | 25 | seven others |
|---|---|---|---|---|---|---|---|
| no wait | 3.5 | 2.9 | 7.7 | 2.7 | 3.4 | 11.9 | 0 to 4.9 |
| waits out a moving job too | 12.2, late | 3.2 | 10.5 | 3.3 | not run | not run | |
| gives up once the job moves (chosen) | 8.7 | 3.2 | 10.2 | 3.3 | 5.1 | 12.4 | at most 0.2 more |

The audit finds no breach in the last row.

## Not chosen

Batteries with a job could stay out while the common ratio returns the others to their charge. That would be unfair by the table, so they follow it.

## The campaign

Seeds from 44201 that kept every promise, before the fourth remedy:

| | `brief` | `balanced` | `hardware` | `feeders` | `feeders+hardware` |
|---|---|---|---|---|---|
| seeds | 50 | 50 | 50 | 24 | 24 |
| as drawn | 48 | 45 | 39 | 18 | 17 |
| `--with programs` | 50 | 47 | 39 | 19 | 15 |
