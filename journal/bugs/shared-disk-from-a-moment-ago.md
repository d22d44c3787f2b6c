# A shared disk from a moment ago lost a change

**How it showed.** One disk held a grid process and a host. It was put back to just before a change, in a power cut of every machine, and the change was gone.

**Cause.** Going back was told from ticks alone, and a crash also loses up to 2 s of those.

**Fix.** The two need not be told apart. A change that two other hosts hold, in an epoch that is not over, was either committed or about to be, so it is put in force when the grid process and the device's host have both restarted.

A seeded schedule then kept one of the two holders away. So a change that the device's own disk does not know is taken from one holder. One that it does know was taken for given up, which lost it if the backup was made between the proposal and the commit. Such a device now waits for the silent host.

A host that was still looking for a record had saved its new epoch beside an old version. If the grid process then lost its data in a power cut, the change seemed to be of an epoch that was over. A host now saves an epoch only with the version in force.

**Wrong guess.** Taking the newest copy at every such start would also bring back changes that were given up. Those nearly always lack their copies, which is why the copies are counted. One that was given up only because the answers were lost, or its own disk was full, may still come into force there; its caller was told to repeat it.

**Tests.** `test_a_change_outlasts_a_power_cut_and_a_shared_disk_from_just_before_it`, `test_it_brings_back_one_that_a_backup_shows_as_a_mere_proposal` and `test_a_power_cut_brings_back_no_change_that_lacked_its_copies`.
