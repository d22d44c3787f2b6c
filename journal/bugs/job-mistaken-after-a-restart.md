# A restarted battery took its own command for its job

**How it showed.** In `hardware` 880012 with programs, a battery's first command after a restart lay 0.099 kW from what it was adding, and its ramp allowed 0.085.

**Causes.** The first guess, a tail that was underrated, was wrong: the tail had rightly been found to be 0. The controller's model of its commands was off, in two ways.

1. It learns the lag from the vars. While it waits, those follow the standby curve, which waits for no poll, so it learned 0.77 s for 1.0 and kept that for good.
   It now learns nothing while a curve is in force.
2. A steady output hides when the polls are, so it guesses. After a wrong guess it had the inverter take an expiring set-point at the wrong time, and a short lag then "proved" that no tail was left.
   What the model moves at a guessed poll now counts as doubt, and a reading that comes off the guessed beat begins the watch anew.

The second showed only in a sweep, `tests/programs/test_restarts_beside_jobs.py`. Each run restarts 80 batteries, with polls of 0.1 to 3 s, dead times up to 2 s, lags of 0.1 to 6 s, and 0.1 to 10 s down.

| | runs that broke safety |
|---|---|
| before | 7 of 16 |
| with the first fix | 2 of 60 |
| and the second, but trusting the reading before the off-beat one | 5 of 300 |
| with both | 0 of 400 |

**Cost.** None that we found. With real meters the first command comes 2.2 to 7.5 s after the start, against 2.5 to 7.5.
