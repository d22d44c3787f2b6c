# A roof that is much slower than recorded passed its ramp after a restart

**How it showed.** With `lag_error` of 0.1 or less, "ramp after restart" broke in 3 of 25 runs of 60 roofs under random restarts.

**Cause.** A curtailment was taken to have faded by twice the recorded lag, where the format allows 100 times.

**Fix.** It now allows for 100 times, unless the shortfall is shown to be the inverter's own: there is no output at all, or three readings a second apart do not fall by equal shares.
The time is counted in the measurements' ticks, so a stalled grid process adds none. And a set-point that stays neutral proves a command taken only after the poll and the dead time too.

**Test.** `tests/control/test_unknown_lag.py`.

**Cost.** A roof that restarts as it returns from a trip waits for those three readings before its first command.

**Still open.** A roof that gives no vars, and whose curtailment hides all of its sun, looks tripped. With a lag over twice the recorded one its first command can still pass the ramp;
it is an expected failure in the same file. Waiting out the longest lag there would keep every tripped or retired roof from its commands, and from acknowledging a change, for a minute on default hardware and eleven on slow.
