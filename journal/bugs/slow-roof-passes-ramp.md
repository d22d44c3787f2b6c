# A roof that is much slower than recorded passed its ramp after a restart

**How it showed.** With `lag_error` of 0.1 or less, "ramp after restart" broke in 3 of 25 runs of 60 roofs under random restarts.

**Cause.** A curtailment was taken to have faded by twice the recorded lag, where the format allows 100 times.

**Fix.** It now allows for 100 times, unless the shortfall is shown to be the inverter's own: three readings a second apart do not fall by equal shares.
The time is counted in the measurements' ticks, so a stalled grid process adds none. And a set-point that stays neutral proves a command taken only after the poll and the dead time too.

**Test.** `tests/control/test_unknown_lag.py`.

**Cost.** A roof that restarts as it returns from a trip waits for those three readings before its first command. One that stays tripped gets no command, and acknowledges no change,
until no curtailment could have lasted: about a minute on default hardware, and eleven with a lag of 2.2 s. It gives nothing meanwhile.

**Wrong guess.** No output at all, in kW or kvar, was first taken for a trip. But a roof that gives no vars, by its limit or by a fault, reads the same while a curtailment hides all of its sun.
The two need first commands that are more than a step apart, so only waiting is safe in both. The test that wanted a tripped roof commanded within 4 s now counts the same time from its return.
A retired roof is known by its record instead, so its enrollment after a restart takes 0.2 s on slow hardware, where it took up to 15.

**With every copy of the record lost,** nothing said whether the roof was retired, and no output was still taken for that. Waiting there too made a `reseed` of a retired roof
take about a minute. Now a disconnected inverter says so in its measurement, in the field that only switches used, and every other roof waits.
`test_and_if_every_copy_of_its_record_was_lost` shows it. Beside a grid process of an earlier release, which does not say so, such a `reseed` takes that minute.
