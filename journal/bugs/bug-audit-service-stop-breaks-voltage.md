# SIGTERM to all processes broke the promise of voltage

**Found** by a tester. The last 4 ticks had nobody running.

**Cause.** A grid process goes on to a whole second, and hosts stopped at once.

**Fix.** A host goes on to that second too, unless no measurement comes. An excuse for those ticks was not chosen: they truly had no commands.

**Cost.** A host takes up to 1.2 s longer to stop, and controls meanwhile.

**Test.** `tests/endless/test_backups.py`.
