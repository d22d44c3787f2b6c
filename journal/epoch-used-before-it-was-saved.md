# An epoch was granted twice

**How it showed.** In a seeded schedule, a host crashed in the tick in which it first used a new epoch, and the grid process came back on a disk from a second before. Neither knew of the epoch.

**Cause.** A host began to save an epoch only when it saw it.

**Fix.** It saves the epoch when it asks for it, which is at least one sync of the grid process earlier. It does not wait for that, or a slow disk would keep it from controlling. So on a disk much slower than the grid process's the same faults could still repeat an epoch. The two starts are then told apart by their random numbers, and holders compare the content of a version.

**Test.** `test_an_epoch_is_saved_as_spent_while_it_is_still_asked_for`. The slow disk is an expected failure in `tests/cluster/test_grid_schedules.py`.
