# A new record took its time from an edition that a restore had dropped

**Found** by a tester's reading. A grid process that begins a record on lost data could skip ahead to the end of the dropped history.

**Cause.** It took the shelf of the highest edition for the last.

**Fix.** It takes the one that was written last, as its events and its budget do.

**Test.** `endless/test_backups.py`.
