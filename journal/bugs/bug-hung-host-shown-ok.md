# A host whose loop hung was shown as ok

**Found** by a tester, who made a host's disk hang. 80 s later the standing page and `status --summary` still said ok, with every device measured.

**Cause.** Only the control loop renews the figures of its zones, and another thread served them with no regard to their age.

**Fix.** Figures that are 3 s old keep only their counts of devices, their totals and any long spell. The zone is then unseen, and `DevicesUnmeasured` fires. The loop still looks at one file each tick, so a disk that hangs even `stat` stops it, as a frozen host is stopped.

**Test.** `endless/test_blind_spots.py::test_a_host_whose_loop_hangs_is_not_ok`.
