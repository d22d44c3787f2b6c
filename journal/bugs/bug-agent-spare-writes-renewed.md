# Each start renewed the spare writes

**Found** by the outside check of 0a5b6a60: restart-renews-spare-writes. A curve was written 49 times in two minutes.

**Cause.** The count was only in memory.

**Fix.** The note that precedes each write carries the count, and regained writes are noted too. An exact count was tried first: each write then changed the record, and writes came 3 to 4 s apart in place of 1 s. It is now kept in blocks of six.

**Cost.** A new field in the note. A restart may cost five writes, and time spent down regains none.

**Test.** `tests/agent/test_held_cuts.py`.
