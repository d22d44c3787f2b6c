# An installation that was never acknowledged displaced those that were

**How it showed.** An installation reached only the grid process's disk. The process ran on empty data for a while, gave that id to another device, and then got its old data back. The hosts threw the acknowledged installation away, or, if they had more, were never measured again.

**Cause.** A host counted toward the majority if its list was no longer than the grid process's, whatever was in it.

**Fix.** Only a host whose list is the beginning of the grid process's counts, or is measured. Both sides say when the lists differ. A grid process that can get no majority sets its list aside and exits with 1, as a host does. The same happens with a backup from before an upgrade, whose installations are commissioned anew.

**Test.** `test_an_old_disks_unacknowledged_installation_gives_way_to_those_of_the_hosts`.
