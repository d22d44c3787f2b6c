# A breach of fairness gave an impossible median

**Found by** the outside check of 0a5b6a60.

**How it showed.** "One at 1.18 or more, one at 1.13 or less (median -2.0000)".

**Cause.** It was the median of the lower ends of the devices' ranges, and a device that can give nothing fits every ratio from -2.

**Fix.** It is the median of both ends, which is the ratio nearest to all the ranges.

**Tests.** `audit/test_fairness.py`: `test_the_median_of_a_breach_lies_between_the_two_ratios_that_it_names`.
