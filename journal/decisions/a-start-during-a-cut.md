# A host that started during a cut never reached its peer

Found by a tester. The cut healed, and the two stayed apart until a restart.

**Cause.** A process that listens on all addresses connects each peer's socket once. During the cut another network's route led that way, so the socket got that network's address for good. To connect it again changes nothing.

**Fix.** Every 2 s, for each peer that is missing or cannot be reached, it asks the kernel which address a new socket would get, and replaces the socket if that differs.
Missing peers alone were tried first, but such a process may well hear its peer. Replacing it unasked would lose what waits in it after a freeze, when all peers seem missing.

Test: `tests/cluster/test_link_local.py::test_a_process_that_starts_while_cut_off_reaches_its_peer_once_that_heals`.
