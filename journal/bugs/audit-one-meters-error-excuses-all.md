# One inexact meter excused needless curtailment in a whole region

**Found** by outside testing, `verdicts/one-bad-meter-excuses-other-zones`. A zone with exact meters lost 28% of its sun for nothing, and harm was "kept".

**Cause.** The audit kept one `meter_error_pu` for a region, the largest. Four rules used it: needless curtailment, futile spills, reserve spent on a held bus, and whether a faulty sensor misleads.

**Fix.** A bus has the error of the meters on it, or else that of its nearest device. A sensor's fault is held against its own error. A largest error for each zone would still have let a meter beside the substation excuse a spill for the far end.

**Test.** `test_a_meters_error_counts_only_for_the_buses_that_it_reads` in `tests/audit/test_as_built.py`.
