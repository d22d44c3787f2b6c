# What a restore took back was called a breach

**Found** by a review. After the manual's restore of every disk, `check` gave "epoch fell" and "change undone".

**Cause.** The record goes on through a restore, and only its orders were told of one.

**Fix.** If a grid process's disk and those of all its hosts are older than its record, by more than a power cut can take, it notes both ticks in `run.json`.
At that start the audit lets epochs go on from the backup's. A change between the two ticks may be gone from then on, and may be made again under its id. One that the backup should have, or that was lost before the restore, is still a breach. The verdict's notes name each restore.

**A wrong first try** went by the tick of the start alone. That is also far ahead after a power cut which other grid processes outlast.

**Left.** Disks that all go back by accident look the same. With a host given up, nothing is noted.

**Tests.** `cluster/test_restored_record.py`, for both kinds of record; `audit/test_many_requests.py` has the true breaches beside it.
