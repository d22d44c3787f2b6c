# A host's store kept its format when its records changed

**How it showed.** By reading: started on today's `records.sqlite`, 00ae572 cannot decode the records, takes them for damage, sets the file aside and goes on without them.

**Cause.** The records' format was raised, and the file's was not.

**Fix.** The file has format 2. One of format 1 is read as before, and is marked when it is opened for writing. 00ae572 then refuses it.

**Test.** `tests/durable/test_store.py`.
