# Roofs that waited were called late

**Symptom.** `blink` in `run` ended "unproven: did not keep real time", on idle cores. `simulate`, where nothing can be late, counted 2.3% late commands for it.

**Cause.** A restarted controller takes over from its standby curve only once a command can be near both the set-point and the output. In the dark a roof gives no vars,
so that takes about 10 s. The audit counted every running controller without a fresh command as late.

**Fix.** No command is due from a controller whose inverter has followed its curve ever since it restarted. This takes an excuse away: such a run is now judged.
