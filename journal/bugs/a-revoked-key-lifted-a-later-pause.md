# A revoked key lifted a later pause through a stolen machine

**Found by** outside testing, as part of K50.

**Cause.** Only the API asked whether an order's author was revoked. Radios and stores did not.

**Fix.** [They keep an order](../decisions/a-revoked-keys-ends.md) that was signed after the revocation of the key that would undo it.

**Test.** `tests/keys/test_revoked_ends.py`.
