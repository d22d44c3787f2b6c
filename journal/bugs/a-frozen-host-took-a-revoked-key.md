# A host that woke from a freeze took a revoked key

**Found by** a tester. The host was frozen for 8 s during `revoke`, and then took that key's `resume` and `retire`.

**Cause.** Only a start counted as a time in which a revocation could have been missed.

**Fix.** After standing still for 3 s, a machine reads what has waited, asks its peers, and takes no change until as many have answered as at a start. A request waits up to 1 s for that.

**Test.** `tests/keys/test_links.py`, `tests/radio/test_broadcast.py`.
