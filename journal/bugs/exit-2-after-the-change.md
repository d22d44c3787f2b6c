# Exit 2, "nothing was sent", after the change was in force

**How it showed.** `set-capacity` with a closed pipe or a full disk for its output exited with 2 and never showed its id. Running it again halved the rating twice.

**Cause.** The command line turned every `OSError` into "bad input", wherever it came from.

**Fix.** Once sending begins, any failure, of the output or of the request log, exits with 3 and gives the id on standard error (`commands.sending`).
That was not enough: with buffered output Python failed again as it exited, and put 120 in place of the code. A stream that cannot be flushed is now closed first.

**Test.** `tests/durable/test_operator_failures.py`.

The same file tests the client's half of `false_not_held_for_early_request`: an answer was logged at the time of sending plus the wait, though the run's clock stands still until the
last host has started. It is now logged at its own tick.

With standard output closed altogether, every command crashed and exited with 1, "a promise is broken". A closed stream now counts as the null device (`tests/record/test_foreign_folders.py`).
