# Band without one pu

**Seen.** Buses with no customer were judged, or the audit crashed.

**Cause.** 1.0 pu stood for "in band", and for the middle from which the worst bus is measured.

**Fix.** Both are the band's middle.

**Test.** `test_a_band_need_not_hold_one_pu`.
