# Harm through wound-up taps

**How it showed.** Behind a set-point of 125 V, a crash of all controllers peaked at 1.15 pu, against 1.07 with no control.

**How it is counted.** Every 0.5 s of a run, solve the feeder with neutral inverters and the switches as recorded. That is the first instant of a crash then. Hold its extremes against the whole run under `none`.
Of `feeders` 440000 to 440149 with own regulators, 24 peaked over 0.01 pu higher and 9 dipped that much lower.

**Causes.** A zone that moves a customer also moves what the regulator sees.

1. The regulator steps against the zone, and the zone answers.
2. The zone hides a slow cloud from the regulator, which would have followed it.

## Where no design keeps both promises

Take one customer with one inverter, behind a regulator, on wires of one ratio of X to R. Let the impedance above the regulator be `k` times that below.
With the taps at rest, the customer is `x` out of band. The inverter can move it by over 0.005 pu, so it is not held upstream, and promise 2 demands `x`.

Whatever kW and kvar do that, they move the regulator's input by `k` times the customer's lasting gain. The regulator bears its band `b`, and that much of `x` is free. Its taps answer the rest, `k (x - b) - b`.
A dead controller's command ends within 2 s, and the taps wait longer. So promise 6 breaks once that is over 0.01 pu: with `k = 6` and `b = 0.017`, from `x = 0.022`.

With many devices an unequal dispatch does better, and I have not shown that none would do. The evidence is the third row:

| 45 seeds that broke something | high crashes | low | voltage broken | unfair |
|---|---|---|---|---|
| as it was | 25 | 9 | 9 | 33 |
| a guard of 0.003 pu, never giving up | 19 | 6 | 9 | 31 |
| no common ratio but at the limit, and curves from 1.043 pu | 16 | 5 | 15 | 42 |

A bound on lasting help would keep promise 6 and leave those customers out all day. It was not taken. What can go is the wind-up that the band does not need.

## Changes

- A strong zone with a quick plan yields its guard within 6 s, for 0.015 pu of help on the high side and 0.04 on the low.
- A bus that a tap puts out then waits for the plan, but for under 4 s a minute. That also ends the reserve's patience, which had added up to "out too often".
- The curve of a zone that has given up starts at 1.03 pu, unless the inverter is slow. A zone gives up for a held bus only at 1.047.
- A device above the regulators lets 3 s pass between raises (seed 405107).

| before, after | N | high crashes | over 0.02 pu | low | voltage | fairness | bus-seconds |
|---|---|---|---|---|---|---|---|
| `feeders` from 442000, at a late draft | 100 | 14, 12 | 8, 3 | 7, 7 | 6, 2 | 20, 23 | 7,699, 7,870 |
| `feeders` from 443000, which guided nothing | 100 | 16, 16 | 10, 9 | 6, 6 | 5, 4 | 21, 22 | 5,861, 5,580 |
| `feeders+hardware` from 443000 | 50 | 10, 10 | 5, 4 | 5, 5 | 3, 4 | 11, 12 | 5,019, 4,841 |

The new breach with hardware is a spell that just passes 10 s. Without hardware voltage gains, crashes are somewhat milder and hardly fewer, and fairness gains nothing. The first feeder's crash is now 1.13 pu.
Seed 443027 newly leaves out a customer whom no device sees, and whom the larger guard had covered by chance.
On the IEEE 34 with twice the true swing and a slow radio, a spill newly outlasts its need: `test_the_ieee_34_ends_a_spill_in_time_when_its_swing_is_overrated`.

## What failed

| attempt | result |
|---|---|
| Yield so soon in every zone | Slow clouds outran the plan, and the IEEE 34's noon spilled 14% for 12%, and was unfair in 10 seeds of 10. |
| Give up after two taps, or at once | J1's crash at noon went from 0.050 pu over no control to 0.037 or 0.022, but voltage broke there and on the first feeder. |
| Let go faster while room lasts; raise less after a tap | New unfair seeds, and hardly fewer crashes. |
| The later curve for slow inverters too | A milder crash, but a spell of 27 s. |
| Wait for the plan for 6 s | Fairer, but three new breaches of voltage. |
| No vars in sunshine on the IEEE 8500 | A crash in a steady noon was still 0.02 to 0.04 pu over, for up to 1.7 times the bus-seconds. |

**Tests.** `test_a_strong_zone_winds_up_no_taps_for_its_guard` passes. The crashes behind a high set-point, after a slow cloud and in the 8500's steady noon are expected failures beside it.
