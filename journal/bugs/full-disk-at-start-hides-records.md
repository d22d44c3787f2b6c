# A start on a full disk hid the records

**Showed.** Hosts that started without room stayed `recovering` for good, on intact stores.

**Cause.** SQLite must grow its `-shm` file even to read. The failure was returned as an empty store, which was never read again.

**Fix.** With no room the log's index is kept in memory (`vfs=unix-none` with exclusive locking). Any other unreadable store is
tried for 30 s, and then the process exits. What is salvaged from a damaged file is used even if it cannot be written yet.

**Test.** In `tests/durable`: `test_full_disks.py`, after a clean stop, a kill and damage.

**Not taken.** `immutable=1` ignores the log, so it cannot serve after a kill. `readonly_shm=1` failed after a kill too.
