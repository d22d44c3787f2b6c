# A replaced host and its replacement both exited

**How it showed.** A test of the hosts restarted the grid process while one host was dead and a replaced one had come back. The replaced one called first. Its replacement was turned away and exited with 3, and so did it at its first measurement.

**Cause.** A twin gives way after 2.5 s, by when a wrong winner has seen that it is fenced. But it sees that only in a measurement, and the grid process was still waiting for the dead host.

**Fix.** A grid process does not answer a twin that it has never heard, until it has measured that host. A replaced host that calls second therefore exits only then.

**Option that lost.** To exit with 1 would let a replaced host start anew, and fence its replacement.

**Test.** `test_a_host_does_not_give_way_to_a_twin_that_a_new_grid_process_has_yet_to_measure` in `tests/cluster/test_twins.py`.

**Still open.** The same test rebooted a machine without its network, replaced it, and repaired the network. The old start had never had a ticket, so it took the place, and the replacement exited. No change was lost. No fix was built. To let such a start wait for a free place would end a replacement that was itself cut off at first; telling the two apart takes each start's age in the greeting, which is a new format. It is an expected failure in the same file.
