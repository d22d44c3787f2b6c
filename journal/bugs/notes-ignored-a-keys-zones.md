# A key for one zone could write another zone's orders into the record

**Found** by outside testing, from the code.

**How it showed.** Nothing showed. Hosts refused such an order, but a grid process took the note of it, which the audit believes. So it could have excused a breach in another zone.

**Cause.** A note was checked for its verb alone.

**Fix.** Its zone is checked too. A note of a switch needs a key for every zone, as the switch does.

**Test.** `tests/keys/test_personal_keys.py`.
