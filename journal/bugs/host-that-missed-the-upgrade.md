# A host that missed an upgrade loses its changes with the grid process's data

**How it showed.** A test of the fixes upgraded from 00ae572 with one host of three dead, and later lost the grid process's data. A retired roof of that host gave 6.8 kW. When the host returned on empty data the roof was enrolled for good, though another host held its retirement.

**Cause.** No tally covers that host's changes, and only the grid process's own data says so. The other hosts stop saying that they were upgraded at their first measurement. So the next start takes a tally of 0 for proof that nothing is missing, and drops each copy that the empty host lacks.

**Fix.** An upgraded host keeps one more tally, of no host, which says that the others may miss changes. Like any tally it only rises, and the grid process hands it to every witness, so it outlasts replaced hosts and needs no new word or file. A grid process that has lost its data, or only its installations, then doubts every host. It raises that tally again once it doubts none, and enough witnesses have the tallies of that moment. It saves that its data was lost until enough hosts have answered, or a crash just then would hide the loss.

**Options that lost.** To doubt every tally of 0 on empty data would make first starts wait longer. To say `UPGRADED` until told otherwise needs a new word and a new stored field, and a replaced host would forget it.

**Cost.** While a host has yet to join, a start on lost data waits for holders as the upgrade did. An upgraded cluster tells each witness one more row of 10 bytes a second.

**Tests.** From `test_a_host_that_missed_the_upgrade_gets_its_changes_back_on_empty_data` on, in `tests/cluster/test_upgrade_on_lost_data.py`. Random schedules around an upgrade found the case of the installations, and [another loss](upgrade-on-a-shared-disk.md).
