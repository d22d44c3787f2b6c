# Drained hosts held up installations

Found by a tester. Two hosts of three were drained and switched off. After a restart, the grid process answered every installation and `prepare` with 503.

**Cause.** A handover's former holders stay its peers until the next edition, and it waited for two of its three peers to tell it what is revoked.

**Fix.** A drained host is still a peer, but is not waited for. Nor does its word count, or one that was taken away could vouch alone.

Test: `tests/cluster/test_drained_peers.py`.
