# A deep cut made its zone inject at high voltage

**Found by** the outside check of 0a5b6a60, `rule/deep-cut-makes-false-conflict`. After one roof was cut to 0, its zone saw a conflict for 13 s.

**Cause.** The measured sun was divided by the rating that the controller may use. That falls a second before the inverter's does, so the sun seemed up to millions of times full, and a margin multiplied it.

**Fix.** It is divided by the rating that the inverter holds, and the last share stands while a reading may be of the rating before (`control/sunshine.py`). A roof that is rated 0 counts as having no panels.

**Wrong at first.** The last share also stood after a rating of 0, which every start shows for a moment. Roofs then knew no sun for their first seconds, and two tests of silent zones failed.

**Cost.** Seed 9500104 of `feeders --regulators own` has a cut, and half the true swing. It no longer does harm (0.944 pu for 0.933), but a customer is now out of band too often. Its expected failure names that breach instead.

**Test.** `test_a_zone_goes_on_absorbing_through_a_deep_cut` in `tests/control/test_changed_devices.py`. See also the [paired counts](help-that-is-not-given.md#paired-counts).
