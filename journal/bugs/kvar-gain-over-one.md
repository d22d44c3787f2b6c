# An inverter with a gain over 1 passed its rating

**How it showed.** With `kvar_gain = 1.2`, commands inside the rating broke safety with "output past rating", and a cut was never acknowledged.

**Cause.** The simulated inverter multiplied its command by the gain and had no limit of its own, which no real one lacks.

**Fix.** The gain takes it no further than its rating (`hardware.gained_kvar`). A command past the rating is still not clipped, so it still shows.

**Test.** `test_an_inverter_that_gives_more_vars_than_asked_stops_at_its_rating` in `tests/control/test_first_command.py`.

**Dropped.** A guard in the controller: it is not told the gain, and with a quick ramp or a dead time the output is past the rating before any reading shows it.
