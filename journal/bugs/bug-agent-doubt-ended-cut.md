# A new lease ended the cut of an inverter that is driven only for it

**Found** by a tester: upgrade-ends-cut-for-good. After an upgrade, a battery that shows no tie to the grid gave 5500 W under a cut to 2400 W, with its box up. So did one with a fixed power factor after any restart.

**Cause.** Each new lease puts the record in doubt for a moment. The driver took that for "not cut", and dropped the lease.

**Fix.** It goes by the last record that it knew. A battery that may island unseen is then only held back: the zone's kW had been forced on it too.

**Test.** `tests/agent/test_held_cuts.py`, `tests/agent/test_stated_settings.py`.
