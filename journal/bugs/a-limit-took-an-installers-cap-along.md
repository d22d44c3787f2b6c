# A limit took an installer's cap along

**Found by** the tester of the fresh fixes, on real agents. It was never released.

**How it showed.** An installer set `WMax` to 60% after the engage, and the box restarted. A standing limit of 60% came and went. `WMax` then rose to 100%, and stayed there after the release.

**Cause.** [The fix for a restore](a-restore-forgot-a-stored-limit.md) took a `WMax` for the agent's if it had shown since the start and equalled the limit. Installers and utilities choose the same round shares.

**Fix.** Only a derating is recognized, and its `WMax` only beside its `VAMax`. Before that, a derating to 40.2% took an installer's 40% along too.

| not built | why |
|---|---|
| Note an installer's value as the box sees it change | It misses a change while the box is off, and every change under an earlier release |
| Store a limit one register step below the round value | The step is 100 W on some inverters, and the inverter may round it back |

**Cost.** After a restore of all boxes, a limit that was stored since the backup stays until the installer resets it. That holds a roof low, where the other fault let it export too much, and it takes the loss of every disk.

**Test.** `test_an_installers_cap_from_before_this_start_stays_though_a_change_equals_it` in `tests/agent/test_lasting_limits.py`.
