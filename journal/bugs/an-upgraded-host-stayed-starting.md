# An upgraded host stayed "starting" beside a grid process of 0.4.0

**Found by** a tester, who upgraded one machine at a time. The manual of 0.4.0 allows that unless the changelog says that the wire has changed.

**How it showed.** The host's devices had no control for good, and neither `status` nor a log said why.

**Cause.** Rows that need several datagrams go as [changes](../decisions/only-what-has-changed.md), which 0.4.0 drops as malformed. So no controller was granted an epoch. An upgraded grid process sent its measurements in the same way.

**Fix.** The greeting already tells 0.4.0 apart, and such a peer gets whole rows. Four hosts and a grid process were then upgraded one at a time, once with the hosts first and once with the grid process first. Every device was enrolled after each step, under its deratings, pause and limit. A reason for the wait would have been more code, and left the devices without control.

**Test.** `cluster/test_tables.py::test_a_process_of_0_4_0_is_sent_whole_rows`.
