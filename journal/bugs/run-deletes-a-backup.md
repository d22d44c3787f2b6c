# `run` deleted a backup that was made while the run before it went on

**How it showed.** A test of the operator's tools packed a host's folder into `cluster/data/backup.tgz` during a run. The next `run` removed it without a word.

**Cause.** At its end a run listed everything under `cluster/data` as its own.

**Fix.** It lists only the names that its processes write.

**Test.** `test_a_backup_that_is_made_while_a_run_goes_on_stays_its_owners`.
