# The audit called a fresh standby curve `off its curve`

**Found** by `benchmarks/ramp_trials.py streets`, seed 100521.

**Cause.** A standby curve was stored while the inverter followed its own, and before any command. The inverter begins a change of mode there, and the audit went on as if one curve had governed all along.

**Fix.** The audit begins a change of mode there too.

**Test.** That seed, in `tests/control/test_shared_ramp.py`.
