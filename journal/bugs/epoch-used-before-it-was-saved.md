# An epoch was granted twice

**How it showed.** A host crashed before its slow disk had a new epoch, and the grid process came back on a backup. In schedule 900522 a grid process lost its disk together with its only host. And any shared disk from before a power cut repeated that power cut's epochs.

**Cause.** An epoch lay on two disks at most, which may be one.

**Fix.** The grid process reserves epochs in hundreds on all its hosts and their backup hosts, and shows a device nothing from which it could ask for an unreserved one. When a host and the grid process have both restarted, that host's devices skip what was reserved. So an ordinary start waits for no disk of a host.

**What failed.** Saving an epoch when it is asked for: a host must not wait for that, or a full disk stops control. Jumping to the run's age in seconds: the tick goes back with the disk. Among three hosts, going on with one reservation and one silent host: schedule 1300192 had another host away after each of two power cuts. Asking for two reservations there would let one full disk stop the other hosts, so they ask for two answers.

Counting only the holders' disks: one of those may be the shared one, and in schedule 1511025 the host's own was full. A reservation needs one disk more.

**Cost.** After a power cut, epochs go from 1 to 101. Three hosts then need each other, and two need room on both disks, or `--give-up`. With every other host down or full, a controller gets 50 to 150 more starts.

**Not mended.** Hosts A, B and C. The cluster begins without C, the disk of A and the grid process is lost, and it begins again without B. Every disk that answers is then empty, exactly as in a new cluster that begins without B. So no design can tell them apart, and the only cure is that a new cluster of three never begins without one, which `--wait-s` promises. Nothing is acknowledged in that first run, since changes and installations need all three.

**Tests.** `test_an_epoch_stays_spent_on_a_backup_from_just_before_it` and those after it in `tests/cluster/test_grid_schedules.py`.
