# An order from a person's folder exited with 0 for a box that could never get it

**Found by** a tester, and listed as a known issue.

**Cause.** Only the boxes' own files told their neighbors, and a person's folder has none, since they hold secrets. A silent box with unknown neighbors counted as in reach.

**Fix.** `prepare` lists every box's neighbors in `cluster.json`. A folder that an earlier release prepared needs one more `prepare`.

**Test.** `orders/test_open_answers.py`.
