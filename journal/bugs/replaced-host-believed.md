# A replaced host was believed by a grid process that had lost its data

**How it showed.** A host froze and was replaced, and its successor acknowledged a change. The successor went down, the grid process lost its data, and the old host woke. The change was undone.

**Cause.** A host that had run on was taken at its word. Only the grid process's disk had said that it was fenced.

**Fix.** Every host waits until its holders can hide no change. It is not believed if they hold a copy of a later epoch, or if it stopped over a second before another host. Its devices then go by their copies and skip the reserved epochs.

A host that was only frozen must not take that for a successor, and exit. So skipped epochs keep the random number of the latest known start, and a controller that sees its own number asks for the next epoch.

A successor that ran for a moment leaves nothing on any other disk. So a host that is believed keeps its epochs only if it [confirms the grid process's own data](hosts-wait-for-dead-holders.md), which would know of a successor.

**Wrong guess.** That the only cure for the brief successor was to renew all epochs at every restart.

**Tests.** `test_a_replaced_host_that_wakes_does_not_undo_its_successors_change` and the three after it, in `tests/cluster/test_grid_schedules.py`.
