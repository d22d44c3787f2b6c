# A full record mixed up installations after a restore

**Found by** the outside check of 0a5b6a60 (upkeep/restore-mixes-up-accounts). [The first fix](accounts-by-name.md) mended only rolling records.

**How it showed.** After a restore of every disk, a new installation took the id of an undone one, and with it that one's place in the record. `check` then refused the whole record, since the new name had no rows in the old ticks, so it gave no accounts.

**Cause.** A record's columns go by the order of ids, and `check` reads all of a full record with the latest list. Sealing, which mends a rolling record, keeps nothing here.

**Fix.** Before an id changes hands, the grid process moves its ticks so far to `earlier-records/before-restore-…`, with the list and the logs as they were. That is a record like any other. Files are only renamed, `run.json` comes last, and the list changes after that, so the next start finishes a move that was killed.

**Options not built.** Shelving the whole record needs all its grid processes to stop. Never giving an id twice fails when the record is lost too, and leaves two rows with one name if a home is installed again.

**Cost.** Such a run's accounts are in two files. Each record lacks the other's time, so neither proves a promise, which a full record does not after a hole either. The later one keeps the earlier requests, and can report those that the restore took back: a known issue.

**Test.** `tests/cluster/test_restored_record.py`. It has one grid process, and no kill during the move.
