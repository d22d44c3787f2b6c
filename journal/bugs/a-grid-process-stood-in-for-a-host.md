# A revocation was acknowledged by half of a cell's hosts

**Found by** a tester. With two of four hosts down, `revoke` exited with 0. After a power cut with one lost disk, the revoked token retired a device.

**Cause.** The quorum was taken among hosts and grid processes together, though a grid process may share a host's disk.

**Fix.** The hosts of each cell must also be a quorum by themselves, as for an order. It is the quorum of `store.m`, added to the earlier one.

**Left open.** A machine that has just started takes changes once any two peers have told it their revocations. That is fewer than the store's quorum for reading.

**Test.** `keys/test_revocations_grow.py::test_a_grid_process_stands_in_for_no_host_of_a_revocations_quorum`.
