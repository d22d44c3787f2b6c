# A handover went through on the placement of the one before

**Found** by outside testing: `office/handover-takes-stale-placement`.

**How it showed.** A copy to a grid process had missed `next/placement.json`. `handover` exited with 0, and 6 of 24 devices got no commands.

**Cause.** That file names no edition, and was only checked to be readable. The same held for `moves.npz`, which says from whom a host fetches its records, and for the folder's own `placement.json`.

**Fix.** `prepare` puts their digests in the plan. A process with another `next/` file cannot take the handover, and a grid process neither starts on another placement nor takes one up. The placement has a digest for each cell, since one cell's handover replaces the file under the others. An edition that 0.4.0 prepared has no digests, and is not checked.

**Test.** `tests/cluster/test_changeover.py`.
