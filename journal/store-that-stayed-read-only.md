# A damaged store passed for a new one, and stayed read-only

**How it showed.** A test's drill of the hosts flipped a bit in a store's header and another early in its log. That host never acknowledged a change again, whatever the restarts.

**Cause.** Without the log the file had no table, so it counted as just created before its header was looked at.

**Fix.** Only an empty file, or one whose header allows writing, counts as new.

**Left.** With the log alone damaged, that test saw it dropped with no `store_damaged`, and nothing set aside. The records came back from other hosts.

**Test.** The last in `tests/durable/test_first_start.py`.
