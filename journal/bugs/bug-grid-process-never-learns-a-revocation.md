# A grid process could miss a revocation for good

**Found** by a tester, who cut a grid process off during `revoke`. After 4 of 8 cuts it never learned of it, and the revoked token installed a device.

**Cause.** A grid process gets revocations only in introductions. A host owed it one until anything came from it, which shows nothing of what it has received. One lost datagram was enough.

**Fix.** Between a host and a grid process, the news is owed until the peer has shown every list in an introduction of its own. The case then missed it in 0 of 10 cuts.

**Test.** `keys/test_links.py::test_a_revocation_is_repeated_to_a_peer_that_is_heard_until_that_shows_it`, both ways.
