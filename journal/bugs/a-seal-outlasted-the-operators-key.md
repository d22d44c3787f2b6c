# A box's seal outlasted the operator's key, and came late

**Found by** outside testing, as N1 and K46.

**Cause.** The seal's key came from the first operator's key for good. A box that got a key used it only at its next start or change, and that start could be lied to.

**Fix.** The key comes from the present operator's key, and a box stores its record again as soon as its key changes. That is one more change for each box. A start also takes no unsealed record from a single witness if that frees the device, and its own disk and a majority have an earlier one. That witness counts as silent, as it did for a false seal.

**Test.** `tests/keys/test_false_records.py`.
