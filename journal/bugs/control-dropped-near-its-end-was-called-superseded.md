# A control that left its list just before its end was called superseded

**Found by** `benchmarks/schedule_drill.py`, seed 9206.

**How it showed.** The server dropped a control 2.2 s before its end, and was told "superseded", though nothing had taken its place. In virtual time, such a control that had started was never "completed".

**Cause.** A control that leaves its list within 2.5 s of its end is not taken for cancelled, since servers drop what is over by their own clock. But it then had no part in the schedule, which otherwise means that it is superseded.

**Fix.** Nothing is said of it until its end. It is then completed, if it was running.

**Test.** `test_a_control_that_leaves_its_list_near_its_end_is_not_superseded` in `gateway/test_following.py`, whose histories now also check that only a listed control is superseded.
