# A cut that was eased with no write to spare surged

**Found** by a tester: eased-cut-surges. A roof rated 2100 W gave 4928 W, and was past its rating for 2.6 s.

**Cause.** The caps went back to the installer's before any limit was on. A limit counts from `WMax`, so one that was on would have grown with it.

**Fix.** Such caps are lifted only after this start's limit has been on for 15 s, and then been read back in percent of the `WMax` to come. Without that wait the case passed, but OpenDER gave 2966 W for 2000: it ramps a new limit down from its whole rating, unseen under the cap. A box that does not command lifts none.
Writing the new cap would be simpler, but a run of small raises would then wear the flash without bound.

**Cost.** Such a raise takes 15 s longer, and the roof gives too little for about a poll.

**Test.** `tests/agent/test_held_cuts.py`.
