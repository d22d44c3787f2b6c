# A neighbor's full disk held up a small zone's order

**Found** by reading, when [such orders were put on the neighbors' disks](a-small-zone-had-only-its-own-disks.md). It was never released.

**How it showed.** On five real boxes, a zone of two had three neighbors with full disks. A pause and its resume were in force, but each waited out its timeout and exited with 3, and named no neighbor.

**Cause.** A neighbor that answered was counted among the disks that the order needs, and could only say that it had not saved it yet.

**Fix.** A neighbor says `cannot_save` if its last write failed, or its disk cannot be synced. It is then not awaited, just as a silent one is not, and the answer names it. A slow disk is still awaited. On the same boxes both commands now exit with 0 in about a second, and say that the order is on 2 disks.

**Test.** `tests/orders/test_small_zones.py`.
