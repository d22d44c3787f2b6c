# A grid process on lost or old data started over

**How it showed.** Retired devices were enrolled again, a version got two contents, and a device was driven at four times its rating. The case `grid_without_its_data_starts_over` is the same fault.

**Cause.** The inverter's version judges which record is in force, and only one disk had it.

**Fix.** Each host syncs what its inverters have shown before it acknowledges, and the grid process asks for that at every start. Refusing to start would have been simpler, but a disk cannot tell that it is old.

The first attempt trusted each device's own host alone, and lost changes when one disk held both that host and the grid process. The second doubted only a host that knew no more than the grid's disk, and lost changes to a backup that had copied the two folders 3 s apart. Now the newest copy of each record counts for every host that has restarted. A single copy is used only once the grid process has gone back, since it may be a proposal that was given up, and only before the host is served: later, its holders may have erased that proposal, and the device recovers for ever. A lone host cannot be told from one that shared the disk, so it waits for a second. It also waits until the copies are saved: after a second crash its word would be taken, though it had not yet found its records.

Skipping the lost seconds uncovered another fault: an inverter obeyed and recorded a version that it had not saved, and only hid it from the measurements. After a full disk and a kill the record showed a change undone. A version now takes effect once it is saved.

**Test.** `tests/cluster/test_grid_schedules.py`, `test_shown.py` and `test_grid_data.py`.
