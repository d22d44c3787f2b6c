# A roof rose past its ramp when a derating or a spill ended

**Found by** the known issues.

| how it showed | cause | fix |
|---|---|---|
| An eased derating let the output leap | `WMax` rose in one write, with no command to lead the output | [A command leads it, or `WMax` rises by stairs](../decisions/a-limit-outlives-its-box.md) |
| A write of `WMax` moved a commanded limit until the next poll's requests were through | A limit is a percentage of `WMax` | The two are written in consecutive requests, the falling one first |
| A spill under which the sun had grown ended with a step of 2 kW, at a ramp of 0.5 kW/s | Its limit was switched off at the roof's last free output, lest it lift an export limit | It ramps on for as long as the output follows. Only a roof whose owner has set `inverter.no_export_limit` spills at all |

**Cost of the last.** If that setting is untrue, the end of a spill lifts the home's export limit for some seconds, as the end of an ordered limit already did.
`test_an_export_limit_is_lifted_neither_at_rest_nor_by_a_spill` has such a home. It still holds at rest, during the spill and after it, but no longer during that ramp. No design passes both: the registers are the same for a grown sun and for an export limit.

**Tests.** `agent/test_lasting_limits.py::test_limits_and_derates_come_and_go_along_the_ramp`, `agent/test_export_limits.py::test_a_cut_that_caps_hold_is_eased_along_the_ramp` and `agent/test_last_check.py::test_a_spill_under_which_the_sun_has_grown_ends_along_the_ramp`.
