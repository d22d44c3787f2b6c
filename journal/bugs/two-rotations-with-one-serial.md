# Two rotations with one serial number undid a revocation

**Found by** a review, and then shown on seven machines' real keyrings. Three acknowledged the revocation of two hosts, and were rotated. In the same second a copy of the folder rotated the other four, with both stolen hosts. Those counted for good.

**Cause.** A rotation passed for unaware only against a list from before it, so a rival with the same serial number passed for itself.

**Fix.** Of two ended rotations with one serial number, the one that does not name a revoked machine was unaware, and that machine's new key is void.

**If it is cut short** (K54 in the inventory), the unaware one passed for the other. A rotation's own list lacked names until it ended, and taking that for a rival's [voided drained hosts](a-rotation-took-itself-for-a-rival.md). The list that it hands out now has the names that its end will add, so any rotation with the same serial number counts as a rival.

**Test.** `tests/keys/test_revocations_grow.py::test_so_it_does_if_those_who_knew_had_a_rotation_with_the_same_serial`.

**What it broke.** A tester showed that a list which 0.2.0's command has signed again now passes for a rival rotation, so a credential that it reissues is void. The fix stays, since an undone revocation is worse. `tests/keys/test_old_command.py` has it.
