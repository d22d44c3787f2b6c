# A restarted host took what it read for synced

Found by a tester. Syncs of the store failed, so `pause` rightly exited with 3. After a restart of each host, its repeat said "on 3 disks", and a power cut then dropped the pause on all 20 devices.

**Cause.** SQLite recovers a commit from the page cache though its sync has failed, or never came because of a kill. All that a start had read counted as saved.

**Fix.** Whenever the store is opened, its thread copies the log into the file, syncs that, and begins a new log. A second sync alone would not do, since Linux may mark the failed pages clean. Until that has worked, no order or switch state counts as saved, and no write succeeds.

Ledgers, tallies and credentials had the same mistake. A start now syncs their files, and if it cannot, vouches for nothing until it has written them again. A ledger's seal whose sync fails is cut off.
A host's reserved epochs are still told as read. That file is synced before it gets its name, and to understate it could repeat an epoch.
A copy of a record is still told as read, too. No change is acknowledged by copies alone: a quorum must also sync a new tally.

**Cost.** One checkpoint at each start, away from the tick. A host that starts on a full disk may count for no order, even one that it had synced.

Tests: `tests/durable/test_unsynced_at_a_start.py`.
