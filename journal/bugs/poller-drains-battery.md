# A monitor's reads drained a battery beside a running box

**How it showed.** An owner's monitor polled a Fronius, whose timers any message restarts. Its box stalled for 1.5 s without radio, and the battery discharged past its floor.

**Cause.** A box that lacks a majority kept silent, and trusted the timer.

**Fix.** A disable needs no majority, as it only does what the timer should have done. The box looks once the command should have lapsed, and ends it. That battery now stops at 10.3%, above its floor of 10%.
It does the same at once after a request that was answered late, which mended two expected failures.

**What was rejected.** Ending any command with the box's own values, however late: an idle replacement writes the very same values, and its cut would lapse.
So that holds only for two lapses after the last write. Later, and after a restart, a box ends only a battery's command that has not changed between two looks, and that a live agent would have lowered for its charge.

**Left.** A box that is dead or frozen ends nothing. Vars or a limit that a poller keeps alive through a longer freeze or a restart last until a majority answers.

**Tests.** `tests/agent/test_stray_command.py` and `test_late_fronius.py`.
