# Recharging widened the extremes

**Symptom.** At night another fleet exports, drops out for a minute, and returns. Our batteries had charged against it, and used the lull to
discharge. Its return took the highest bus to 1.098 pu, against 1.0835 with no control, and the audit said "harm kept".

**Cause.** The zone returned its batteries with all the room that the voltage had, and a shock comes on top of that before any inverter can let go.
The audit missed it twice over: it gave every push 10 s of grace after a shock, and judged only buses that would have been in band.

| option | highest, pu | verdict |
|---|---|---|
| No recharge (`most_recharge=0`) | 1.0833 | The batteries never return. |
| It may move the zone's far end by 0.008 pu | 1.0866 | Chosen. It keeps promise 6 whenever the shock comes. |

A claim is rounded up to a level and has 0.02 to spare, which in a strong zone is much of that allowance. So the bound is rounded down to a level, and
a claim for recharging has nothing to spare.

The audit has a new rule, "widened by recharging". It tells a recharge from a push that was rightly holding a bus by the record alone: no bus has lately been near the other limit.

**Cost.** Batteries return more slowly: with a swing of 0.07 pu, at a ratio of 0.11 in place of up to 0.5. The evening of `benchmarks/control_recharge.py` now takes 234 minutes, where an [earlier commit](../decisions/recharge.md) took 39.
The bound goes by the commissioned swing, so one that is underrated by over a fifth can still pass 0.01 pu. The audit then says so.

`tests/control/test_recharge_harm.py` tests both the rule and the audit.
