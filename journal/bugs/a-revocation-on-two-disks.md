# A revocation was acknowledged on two disks

**Found by** the outside check of 0a5b6a60: `clients/revoke-on-two-disks`. Of three hosts one was down and one was revoked, and the command exited with 0.

**Cause.** Grid processes counted among the disks that had it, but not among those needed.

**Fix.** They count on both sides. **Cost:** with under three hosts left, the grid process must answer too.

**Test.** `test_a_grid_process_counts_among_the_disks_needed_as_among_those_that_saved`.
