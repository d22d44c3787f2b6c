# A roof rose past its ramp when a derating ended

**Found by** the known issues.

| how it showed | cause | fix |
|---|---|---|
| An eased derating let the output leap | `WMax` rose in one write, with no command to lead the output | [A command leads it, or `WMax` rises by stairs](../decisions/a-limit-outlives-its-box.md) |
| A write of `WMax` moved a commanded limit until the next poll's requests were through | A limit is a percentage of `WMax` | The two are written in consecutive requests, the falling one first |

A third change let a spill under which the sun had grown end along the ramp. It [lifted a home's export limit](a-spills-end-lifted-the-export-limit.md), and was undone.

**Tests.** `agent/test_lasting_limits.py::test_limits_and_derates_come_and_go_along_the_ramp` and `agent/test_export_limits.py::test_a_cut_that_caps_hold_is_eased_along_the_ramp`.
