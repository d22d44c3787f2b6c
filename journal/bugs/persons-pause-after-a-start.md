# A host that had just started turned a crew's pause away

**Found by** outside testing, in `personal-pause-held-up-after-start`.

**How it showed.** A host with no peers commanded, but answered a personal key with 503.

**Cause.** It might have missed a revocation, and so took no order from any person.

**Fix.** It takes a pause. The cost is that a revoked key can pause a zone through a machine that has not heard of the revocation and has just started. `orders` marks such a pause. Ends and other orders still wait.

**Test.** `tests/keys/test_personal_keys.py`.
