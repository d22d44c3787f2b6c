# One flipped bit stopped all accounts and verdicts

**Found** by a tester. After 57 s the accounts held 0. Other flips crashed the reader.

**Cause.** Arrow trusts the lengths in a file. Its failure to allocate 2^56 bytes passed for a lack of memory, which is tried again.

**Fix.** Each file of a rolling record has a CRC-32 in its metadata, which is checked before Arrow reads it. A damaged piece is a hole.
Not chosen: a sum in the piece's name, which users' scripts parse; and a hole after some tries, which would turn a passing error into a loss. A release's pieces have no sum, and are read as before.

**Cost.** Each file is read once more when it is written, and when it is judged.

**Test.** `tests/endless/test_kept_accounts.py` flips 600 bits, one at a time.
