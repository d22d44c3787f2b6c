# A restarted controller retreated slower than its ramp

**How it showed.** The independent drill `blackout` broke fallback in 3 device-ticks: the second step of a retreat was 0.098 kvar, of a ramp of 0.249.
An agent that was retired as it started took about 18 times its ramp's time to reach neutral (`agents-retired-at-start`).

**Cause.** Until a command is known to be taken, each one stays within a step of the lagging output. Two kinds of command never became known.
A held set-point and a full step toward neutral are just what the inverter shows when every command is lost, so their echoes rightly prove nothing.
And `FirstCommand` was told only of members' commands, though a retired controller sends them too.

**Fix.** Such a command is moved by 0.2% of a step, to between the set-point and expiry's next, which are both safe. Its echo then tells.
`Standing.commanding` says whose commands are sent.

**Test.** `tests/control/test_restart_at_full_ramp.py`. All three fail without the fix.

**Dropped.** Trusting the echo of a full step again: if that command was lost just as the old one expired, the next would pass the ramp.
