# A stalled recorder woke during its test

**Found** once by a developer: `test_control_goes_on_beside_a_stalled_record_and_one_that_cannot_be_begun` waited 120 s for a `record_failed` that usually comes after 26 s.

**Cause, most likely.** The test stops the recorder with SIGSTOP, yet that recorder had used 1.9 s of processor time, against 1.0 s in a run that passes. So it had gone on recording. When a process group is orphaned while one of its members is stopped, the kernel sends the group SIGHUP and SIGCONT, and `nohup` hides the first. Starting pytest with `nohup ... &` from a shell that ends during the stall gave the same failure and the same log, with 1.6 s, in both of two tries. How the first run was started is not known.

**A wrong guess** was that the recorder had been stopped with the record's lock in hand. No tick takes that lock.

**Fix.** Neither the product nor the test has changed. Start a long run of the tests with `setsid`, or keep its shell until it ends.
