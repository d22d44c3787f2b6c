# A host could speak in other hosts' names

**Found by** reading, for K44 and K49.

**Cause.** Mail between hosts names its sender, and that was not held against the link. So one host could be a whole quorum, of the store or of a record's copies. Any host that had called could also send frames and letters into any zone.

**Fix.** Such mail is dropped, and so is radio traffic from a host with no device in range. A host in range can still use any device's name there.

**Test.** `tests/durable/test_peer_link.py`.
