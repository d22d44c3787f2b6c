# Batteries that no timer protects

Two known issues depended on what no register shows. Where any message restarts the timers, a monitor that is added later keeps a dead box's command alive past the floor.
And a battery that shows no tie to the grid may be carrying its home while it is dispatched.

| option | why not |
|---|---|
| Check for pollers more often | A dead box checks nothing, and each check takes 35 s without control. |
| Set the inverter's own reserve | It is the owner's setting, lives in flash, and does nothing for the ceiling. |
| Tell an island by its frequency | That is done already, and misses one that keeps 60 Hz. |

These were reasoned, not measured. Chosen: the first kind gives vars only, and the second is not driven, unless an installer sets `inverter.only_client` or `inverter.no_backup`.
The cost is those batteries' help. The probe still forces a tenth of the battery's power for some seconds.
It must: a cut rests on that control, and only a step shows that it works and lapses. Likewise a cut by `WSet` begins at the job's power, or it would pass the ramp. A box can die after any write, and beside a poller nothing then ends that one.

An export limit got [such a default](../bugs/bug-agent-export-limit.md) later.

Tests: `tests/agent/test_stray_command.py` and `tests/agent/test_stated_settings.py`.
