# A host that had long been down vouched for an old shared disk

**How it showed.** After a power cut, a grid process and a host came back on an old disk, beside a host that had been down since before the backup. The others came late. A change was lost, and an installation's id was given again.

**Cause.** Any second host counted as a witness that the disk was not old.

**What failed.** Asking for a witness that had run as long, by its saved tick. That needed state across restarts, which a backup could hold too, and a witness that stopped as the backup was made still passed.

**Fix.** Ticks decide nothing now. A change is on two other hosts, so a restarted host waits while two that may hold its copies are silent. Installations wait while the silent hosts and any one other make a majority. The rule needs no saved state.

**Cost.** After a power cut, two missing hosts held up their radio mesh, until [witnesses](dead-holders-after-a-power-cut.md) lifted that.

**Tests.** `test_a_host_that_has_long_been_down_does_not_vouch_for_a_shared_disk`, `test_nor_does_one_that_stopped_just_as_the_backup_was_made`, and `WildSchedule`, which takes its backup at any moment.
