# An upgrade lost the changes that had a copy on a lost shared disk

**How it showed.** Random schedules, written to try [another fix](host-that-missed-the-upgrade.md), upgraded on empty grid data beside one empty host. In 36 of 86, all with two or three hosts, a change of another host's device was undone, although that host had the record.

**Cause.** A change that its own host has, and fewer than two holders, counted as given up. That is sound because a host notes each commit before it is acknowledged. Earlier releases noted none, and one of the two holders was on the lost disk.

**Fix.** After an upgrade, a device of which its host has noted nothing needs one holder fewer. If only its own host has the change, it waits for a silent holder.

**Cost.** A request from the earlier release's last epoch that reached one holder, and was never answered, now takes effect. That is so on sound data too, which looks like a backup: a test of the fixes saw a retired roof come back enrolled. It is open, and `test_a_start_on_sound_disks_revives_no_dropped_request` is its expected failure.

**What it broke.** A test of the fixes damaged one host's `inverters.npz`, in a cluster that was never upgraded, and a dropped `enroll` took effect. Such a host passes for upgraded. Where the tallies vouch for it, all the copies are needed again: `test_a_host_that_has_only_lost_its_notes_revives_no_dropped_request`.

**Option that lost.** To take the host's own newest copy always would commit a record that no other disk has.

**Wrong guess.** That the new fix had caused it. The code before it loses the same changes.

**Test.** `test_a_change_outlasts_a_disk_that_one_of_its_holders_shared_with_the_grid_process` in `tests/cluster/test_upgrade_on_lost_data.py`.
