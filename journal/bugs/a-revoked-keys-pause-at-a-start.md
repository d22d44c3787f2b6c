# A host that started or woke took a revoked key's pause, with its peers in reach

**Found by** a review of [the fix for a crew's pause](persons-pause-after-a-start.md). A revoked key posted its pause without rest to one of four real hosts, which was killed or frozen during the revocation. It got through in 2 of 6 tries.

**Cause.** A pause never waited for the peers, so it won the race with their first answer.

**Fix.** It waits until they have answered, for at most 1 s. The rounds of one command share that second. Over a mesh the request is told to try again instead. The script then got through in 0 of 6 tries.

**Cost.** A person's pause takes 1 s longer on a machine that has heard too few peers since it started or stood still.

**Left open.** If the peers stay silent, the pause is taken. To refuse it would leave a crew no way to stop an island.

**Tests.** `test_a_persons_pause_waits_a_moment_for_the_peers_and_no_more`, and an expected failure in `keys/test_open_holes.py`.
