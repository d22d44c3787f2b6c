# A replaced host dropped an inherited pause

**Found** by a tester, who replaced a machine as the manual says: revoke, reissue, and an empty disk. It was never released.

**How it showed.** A device that new tables had moved was commanded again, though the pause that it had inherited still stood. The grid process had lost its data too, so no inverter showed the pause.

**Cause.** Since [hosts sign their notes](a-stolen-host-wrote-in-the-store.md), a revocation voided them. But a host is revoked as a matter of routine, and its note was the only word of what that device had inherited.

**Fix.** A replacement takes its predecessor's home notes, ranked below any that it writes itself. Leaps stay void.

The other option was to presume every order of the former zone. That would pause a device for work on a feeder that it had left, with no thief at all.
The price is that a thief's note outlasts its revocation, for the moved devices of the stolen host alone. It can only free them from an inherited order, or hold them to a true one.

**Test.** `tests/keys/test_false_statements.py`, with a replacement.
