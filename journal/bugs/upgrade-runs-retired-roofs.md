# At an upgrade on lost grid data, retired roofs fed the grid while a host was down

**How it showed.** A test of the fixes upgraded from 00ae572 on empty grid data with one host down. A retired roof gave 6.78 kW until that host returned.

**Cause.** Waiting inverters obeyed the newest copies only where a tally showed a loss, and earlier releases kept none. Reading the code showed a second way: data counted as lost only while it was empty, so one start that no host came to hid the loss.

**Fix.** They obey those copies wherever no tally can vouch for their host. Data counts as lost while it has granted no epoch.

**Cost.** Sound data of an earlier release looks like a backup. So while a host is awaited at the upgrade, an inverter may obey a change that was requested and never answered, and then drop it.

**Still open.** With one host of three down, installed devices stay off the grid. To take them from the record sooner could put them before those of a ledger that only the silent host has.

**Test.** `test_changes_hold_while_a_host_is_down` and the next, in `tests/cluster/test_upgrade_on_lost_data.py`.
