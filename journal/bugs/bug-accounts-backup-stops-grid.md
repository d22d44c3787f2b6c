# A backup of the accounts could not be put back

**Found** by a tester. With `audit/` and `accounts/` in a new `--out`, the grid process refused to start.

**Cause.** It knew its own record only by `run.json`.

**Fix.** `audit/run.json` names the cluster and the edition. The backup moves to `earlier-records/backup-N`, a record begins, and the backup moves into it if it is of that edition.
Otherwise it stays there, as does one that a release wrote. Ticks go on from the last that its findings cover.

**Test.** `tests/endless/test_backups.py`.
