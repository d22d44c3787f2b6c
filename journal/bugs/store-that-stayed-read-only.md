# A damaged store passed for a new one, and stayed read-only

**How it showed.** A test's drill of the hosts flipped a bit in a store's header and another early in its log. That host never acknowledged a change again, whatever the restarts.

**Cause.** Without the log the file had no table, so it counted as just created before its header was looked at.

**Fix.** Only an empty file, or one whose header allows writing, counts as new.

**Later.** With the log alone damaged, SQLite dropped it in silence, as it does a torn last write (W13 of the outside check of 0a5b6a60). A start now checks the log's sums itself.
A bad header, or a bad frame that a commit and then a sound frame follow, is damage, since a write begins only after the last was synced. Damage to the very last write cannot be told from a power cut.

**Test.** The last two in `tests/durable/test_first_start.py`.
