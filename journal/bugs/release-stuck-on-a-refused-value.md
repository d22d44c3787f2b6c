# A release never ended if a value was refused

**How it showed.** An inverter showed a mode of 0 and refused to be given one. `release` tried it for ever, and never reached the timers.

**Cause.** Only a value that was taken and not kept was given up on. The enables also came last whatever had happened before, so a limit that was
found disabled at 0% was written while still enabled.

**Fix.** Each point is put back by itself, and one that gets exception 3 is logged and skipped. An enable goes off before its value changes, and
comes on only once that value is back. Other exceptions still hold the release up, since they may mean that Modbus control is switched off for now.

**Test.** `tests/agent/test_odd_settings.py`: the three that release.
