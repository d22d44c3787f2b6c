# A key change that was killed stranded a host that was then set up anew

**Found** by outside testing: `office/killed-key-change-strands-new-host`.

**How it showed.** Each repeat of `rotate-keys --replace-operator-key` exited with 3, and the first one cut that host off.

**Cause.** The folder's credentials learned of the new key only after `operator-key` had been swapped. A host that started from one in between trusted only a key that nobody had any more.

**Fix.** The credentials get the new key before the swap. A repeat also tells every machine again, and rotates nothing while one is unaware.

**Test.** `tests/keys/test_replaced_key.py` sets a host up anew after a cut at each step.
