# Handing back overwrote an installer's setting

**Found** by the outside check of 0a5b6a60: hand-back-overwrites-installers-setting. A timer of 900 s and a limit of 60% became 0 and 100%.

**Cause.** Only an enabled control was spared.

**Fix.** A timer or mode goes back only if it holds an agent's value, or 0. A set-point stays if it differs from what agents left there.

**Cost.** None.

**Test.** `tests/agent/test_as_found.py`.
