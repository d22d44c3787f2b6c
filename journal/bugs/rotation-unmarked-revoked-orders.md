# A rotation took the mark off a revoked key's orders

**Found** by outside testing: `office/rotation-unmarks-revoked-orders`.

**How it showed.** After `revoke ann` and `rotate-keys`, `fairvolt orders` listed her pause as sound.

**Cause.** The mark needed her name in the list of revocations, and a rotation drops the names of people.

**Fix.** An order is marked if its author's key is void, whether revoked or rotated out, as the manual says.

**Test.** `tests/keys/test_revoked_orders.py`.
