# Provoked taps as shocks

**Seen.** Control that made a regulator step put off its own fairness, and its silent devices were never in steady weather.

**Cause.** Every step under a switch's own control counted as the voltage without control.

**Fix.** At each step the audit brings a second set of positions to rest with every inverter neutral. A step counts only while that set is further that way than the steps counted so far. It is an estimate: those positions move only when a real switch does.

**Test.** `test_taps_that_control_provokes_do_not_put_fairness_off`, and its twin.
