# `report` said "kept" where `check` said broken

**How it showed.** A table that was moved into a record kept its old time, so `report` and `Run` gave the stored verdict.

**Cause.** They compared modification times, which `mv`, `cp -a` and `rsync -a` keep.

**Fix.** The audit notes in the folder's list a stamp of its evidence: each file's name, inode, size and time of last status change. Any other stamp means a new audit. So does a record of
an earlier release, which has no stamp and was judged more laxly, and an unfinished record, which may have grown under the audit.

**Test.** `tests/record/test_foreign_folders.py`, for a table that is moved in and for evidence that is removed.

**Cost.** The first `report` on a copy audits it again; on a read-only copy every one does.

**Dropped.** Comparing status times with the summary's mends the case, but misses a file that is removed. Checksums would read gigabytes for each report.
