# A backup from while a grid process caught up lost a change

**How it showed.** A grid process lost its data while one host stayed down. A disk that it shared with another host was then backed up. After a change and a power cut that backup was put in, and the absent host came back first. The change was lost.

**Cause.** A restarted host needs a witness that ran as long as the grid process's disk is sure of. While a host is missing, that time stays at the earlier loss, even for hosts that have caught up since. So the absent host passed as a witness.

**Fix.** At first, a later time for hosts that had caught up. Then [witnesses were dropped](stale-host-vouches-for-shared-disk.md) altogether.

**Test.** `test_nor_for_one_that_was_backed_up_while_the_grid_process_still_waited_for_it` in `tests/cluster/test_grid_schedules.py`.
