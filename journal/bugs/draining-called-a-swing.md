# A draining battery was said to oscillate

**Seen.** A silent battery that held a ratio of 1.5 broke fallback.

**Cause.** A segment of the table that is under 5% of the rating is measured as if it were 5%, or watts would be swings. While the charge narrows or widens such a segment, one ratio shows as a creep.

**Fix.** That creep, which the charge alone determines, is taken off.

**Test.** `test_a_battery_that_drains_at_one_ratio_makes_no_swing`.

**Wrong guess.** The creep of all four segments was first taken off both ratios, whichever was in use. That hid a drift of 0.1 within the headroom while the reserve widened.
It now counts by the share that is used (`test_a_reserve_that_the_charge_widens_hides_no_drift_within_the_headroom`).
