# A box that restarted on a full disk commanded nothing

**Found by** the outside check of 0a5b6a60: `waits/agent_full_disk_no_control`.

**Cause.** A start synced its claim and its adopted record on its own disk before it acted.

**Fix.** Once that disk has refused a write, a box with two or more neighbors goes on when its witnesses have both. To any later start that is an old disk, which every start already assumes, so no quorum changed. It acknowledges nothing until its own disk has the record.

**Left open,** since each would trade durability for voltage:
- With one neighbor or none, one more lost disk would give its epoch out twice.
- `waits/hosts_full_disks_no_control`: with three disks of five full, epochs are reserved on two, and one of those may share the grid process's. `test_an_epoch_stays_spent_if_a_holder_of_its_reservation_shares_the_lost_disk` has that schedule. It was not tried again.
- `waits/island_restart_no_droop`: a deaf box cannot tell that it was released or cut meanwhile. [The inverter as a witness](../decisions/standby-over-sunspec.md#the-inverter-as-a-witness) fails in its model. Its standby curve stands in.

**Test.** `test_a_box_that_restarts_on_a_full_disk_commands_inside_its_cut_and_acknowledges_nothing_until_there_is_room`.
