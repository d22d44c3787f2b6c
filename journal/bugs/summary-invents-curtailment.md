# A summary of boxes reported curtailment that did not happen

**Found** by a tester. Four roofs with default settings, which are never curtailed, gave their full 21.6 kW. The summary, the metrics and the gateway said that 21.6 kW were curtailed.

**Cause.** A zone's figures took the controller's wish. The driver writes no limit where one could lift an export limit, or cannot be held.

**Fix.** A box reports the spill that its driver has written.

**Test.** `test_only_a_spill_that_is_written_counts_as_one` in `tests/agent/test_withheld_sun.py`.
