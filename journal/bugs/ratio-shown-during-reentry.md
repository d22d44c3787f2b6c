# Pages showed a false ratio while inverters re-entered

**Found** by a tester: in the report of `storm:300`, 120 of 1,077 ratios were over 0.3 from the audit's.

**Cause.** A frame knew no cap of re-entry, so a roof on its ramp counted as spilling.

**Fix.** A returning inverter that is not where it was commanded counts as held by its cap. None is that far off now. Taking every returning inverter for held left 15, since it hid true spills.

**Test.** `test_a_frame_has_the_audits_ratio_while_inverters_return_from_an_outage`.
