# A device that had never been enrolled passed for a paused one

**Found by** a tester. A roof was installed, its host was replaced beside two dead ones, and it was then enrolled. It gave no vars until a dead host returned, though no order had ever been given.

**Cause.** Its inverter had never been given a curve, and a missing curve is a sign of a pause.

**Fix.** It is none for a device that is absent at version 0. It fetches its orders like any other.

**Test.** `test_a_device_that_was_never_enrolled_lacks_no_curve`.
