# A rotation took itself for a rival

**Found by** the suite. A host that was drained before a rotation could not be added again: its new credential was void.

**Cause.** The list that ends a rotation names the drained host. The list that it hands out before does not. A machine with both took the rotation for unaware of a revocation, and voided its serial number for that host.

**Fix.** A rotation passes for unaware only against a list that lacks it, whether it has ended or not.

**Left open** then: [two rotations with one serial number](two-rotations-with-one-serial.md).

**Test.** `test_a_drained_host_comes_back_after_a_rotation`.
