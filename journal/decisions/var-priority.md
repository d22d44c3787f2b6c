# `VarSetPri` was never set

**How it showed.** Found by reading. At 0, model 704 puts watts first, so a roof in full sun has no room for vars.

**Cause.** The pilot's servers ignored the point. They now follow it.

**Fix.** The probe sets it to vars first, and a release puts it back. An inverter that refuses is probed all the same.

**Test.** `tests/agent/test_nameplate.py`: `test_vars_go_before_watts_while_it_is_engaged`.

**Other ways, and what is left.** As one of the settings that each poll checks, it would have disengaged every box at the upgrade.
