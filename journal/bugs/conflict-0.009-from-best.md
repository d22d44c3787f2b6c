# A conflict 0.009 pu from the best dispatch

**Seen.** No control was excused 0.009 pu from the best dispatch.

**Cause.** The audit allowed 0.01 pu wherever the best dispatch puts a bus out, for fear that the two demands of `audit-excuses.md` contradict.

**Fix.** They do only when one return follows another. So 0.005 pu holds always, and only a second return is waived, if it would pass that. The first test of "already gives way" let the other bus go right to the edge, and left a right state only 0.0005 pu wide.

**Test.** `test_hopeless_bus.py`, `test_return_upon_return_leaves_some_state_right`.
