# An enrollment after a partial retirement ended a cut

**Found** by a tester: enroll-after-partial-retirement. One timer would not go back, an installer set another, and the enrollment disengaged the box.

**Cause.** The record said only whether all settings had gone back. Otherwise those that had passed for lost or changed under an engaged agent.

**Fix.** The record also says that putting back has failed. An enrollment then notes what others have set since as found, and sets the inverter up again.

**Test.** `tests/agent/test_enroll_after_partial_retirement.py`.
