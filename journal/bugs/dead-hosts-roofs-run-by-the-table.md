# A dead host's retired roofs fed the grid after the grid process lost its data

**How it showed.** A test of the hosts retired one roof and cut another, killed their host, and started the grid process on empty data. The record showed both at their full rating until the end.

**Cause.** Copies were only looked at for a host that had answered. Nobody commands the others' inverters, but a roof runs by itself.

**Fix.** While the tallies show that a host's devices lack a change, they obey the newest copies. That is not committed or saved, and ends when the host is decided.

**Options that lost.** To commit those copies would raise the tally with dropped proposals, and hide a successor from a host that ran on. To keep the inverters off the grid would record retirements that nobody asked for.

**Still open.** If every holder is down too, no disk that answers has the record. If too few hosts answer to show the loss, the start looks like a first one.

**Test.** `test_the_inverters_of_a_dead_host_keep_their_cuts_if_the_grid_process_loses_them`, in `tests/cluster/test_grid_waits.py`.
