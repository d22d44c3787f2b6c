# A host that missed an upgrade loses its changes with the grid process's data

**How it showed.** A tester of the fixes upgraded from 00ae572 with one host of three dead, and later lost the grid process's data. A retired roof of that host gave 6.8 kW. When the host returned on empty data the roof was enrolled for good, though another host held its retirement.

**Cause.** No tally covers that host's changes, and only the grid process's own data says so. The other hosts stop saying that they were upgraded at their first measurement. So the next start takes a tally of 0 for proof that nothing is missing, and drops each copy that the empty host lacks.

**Still open.** No fix has been tried. Hosts could keep the doubt on their disks until the grid process lifts it, which takes a new word and a new stored field. To doubt every tally of 0 on empty data is smaller, but would make first starts wait longer, and could put a change in force that was given up.

**Test.** `test_a_host_that_missed_the_upgrade_gets_its_changes_back_on_empty_data` in `tests/cluster/test_upgrade_on_lost_data.py`, an expected failure beside its control.
