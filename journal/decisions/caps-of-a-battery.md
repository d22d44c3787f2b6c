# Caps of a battery

**Problem.** Only commands held a battery's cut, so a job that was cut to 2 kW gave 5 kW again `revert_s` after its box died.

| lasting setting | outcome |
|---|---|
| `WMax` and `VAMax`, as on a roof | `WMax` says nothing of charging, and on a hybrid both bind the roof. |
| `WChaMax` of model 124 | It bounds only charging, and each command counts from it. |
| `WChaRteMax` and `WDisChaRteMax` of model 702 | Chosen. On the bench, jobs of 5 kW either way stay at 2 kW with the box gone. |

Any of them binds the home in an outage too, when a dead box cannot lift it. So they are used only under `inverter.no_backup`, which already says that the battery never carries its home. That needed no new setting.

They go through the same record, ration of writes and hand-back as a roof's caps. The probe sets each rate to a tenth of the rating, commands twice that, and keeps the rates only if the output stops at the cap.
It does so only at rest, since a cap under a running job would drop that job past its ramp.

Once the rates hold, `WSet` is switched off. At first it stayed on, and a tester saw a job run only while its box was dead.

**Not known.** No dump of a real make shows that these rates are writable or obeyed. One that ignores them is driven without them, as before.

**Test.** `tests/agent/test_held_cuts.py`.
