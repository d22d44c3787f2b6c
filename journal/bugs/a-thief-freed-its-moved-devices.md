# A stolen host could free its moved devices from the orders that they kept

**Found by** outside testing, as part of K50.

**Cause.** The replacement took its revoked predecessor's home note as it was.

**Fix.** It treats such a device as one that has just left its former zone. So the device may also obey an order that was given there after the move.

**Test.** `tests/keys/test_false_statements.py`.
