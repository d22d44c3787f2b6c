# An uneven host lost time

**How it showed.** On an overloaded host, a device still pushed its bus away more than 2 s into a silence.

**Cause.** Deadlines count ticks in a short step and the clock in a long one. Steps of 0.29 s with one tick and 0.41 s with six counted as 0.51 s, though both clock and ticks said 0.7 s.

**Fix.** A long step also counts what earlier ones left out, as far as its ticks bear that out.

**Test.** `tests/control/test_uneven_host.py`.
