# A grid process on lost data waited a minute for a dead host

Found by the outside check of 0a5b6a60, as a lead: after a restart with one host dead, control was still off at 60 s.

**Cause.** A restart waits 1 s for hosts that it can do without, and a first start 60 s. It told them apart by its own data alone.

**Fix.** Ticks that its hosts or its record have seen make it a restart too.

Test: `tests/cluster/test_changing_faults.py::test_a_grid_process_on_lost_data_waits_only_a_moment_for_a_dead_host`.
