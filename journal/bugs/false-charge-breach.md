# False charge breach

**Seen.** Durability was broken for the last estimate of a crashed controller, and for a report that a thawed host sent late.

**Cause.** A report has no time, and counted as current for half a second.

**Fix.** An estimate is judged only beside an accepted command, and for the age of that command.

**Test.** `test_the_last_estimate_of_a_dead_controller_is_not_judged` and the next.
