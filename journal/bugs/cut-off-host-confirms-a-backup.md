# A host that had been cut off confirmed a backup, and its successor's changes were lost

**How it showed.** Found by reading the code, in two forms. A host is cut off and replaced, and the grid process later gets its data back from the moment of the cut.
1. Every witness of the successor's change is silent. The old host went on without that change.
2. The successor had only proposed a change, to one holder, which is silent. The old host kept its epoch and acknowledged a cut as version 1001. When a shared disk was lost later, the proposal 2001 replaced the cut.

**Cause.** A host that had run on, and had last seen the tick at which the data ends, needed nobody's word. That [kept it driving](hosts-wait-for-dead-holders.md) through a restart of the grid process, whoever was dead. [No design](dead-holders-after-a-power-cut.md#what-no-design-can-have) has that and keeps the change. The loss had been put down to two disks, but only the grid process's is at fault: the others are merely silent.

**Fix.** The exception is gone. Every host waits for the same witnesses, and it keeps its epochs only if all its holders have answered.

**Under `--give-up`** a second test still lost the change, also after its holders were back. No design has it while they are away, nor once a quorum without them has built on the old record. But hosts that are no quorum now go on in a remnant's epochs, and begin no change until a quorum has told all that it has. If a returning host exposes a loss, the host that lacks it is decided again. The first attempt did that at once, and a controller then ramped from a command past the cut; so its commands lapse first.

**Beside a quorum** that goes on, the drop was for good after any change on that host, which raised its tally past the absent witnesses'. Pinning that showed it to be needless. The grid process now saves the tallies with which it went on, and holds a returning witness's first word against those. Random schedules broke the first attempt twice. It took a dropped proposal that had been erased since, and the device waited for that record for good; so it forgets the copies of running devices. And after a crash it took a tally that it had itself told the witness for a loss; so it tells none until the return is saved, which takes up to a second. A test of the fixes then found returned witnesses told nothing for as long as the host that they had exposed was down, so changes elsewhere waited. That host is now saved in their place. See `tests/cluster/test_giving_up.py`.

If that very device was changed, two acknowledged records have one parent, and no design can keep both in their order: the later was answered with a rating that lacks the earlier. Nor can it wait, since old data looks like sound data. The same holds where the only note of the giving up is lost with the grid process's data again. While an earlier start's absentees are away, those of a later one are not saved: their tallies may rightly be past the saved ones, and to keep a set for each start has no bound. Both are expected failures. The second lost the change only when the earlier absentee, one of its holders, returned on an empty disk; with sound disks it came back in all of 18 schedules, at the latest with that host.

**Cost.** A restart of the grid process now waits as a power cut does: while 1 of 2 hosts is dead, 2 of 3 to 5, 3 of 6 or 7, or 24 of 48. With fewer dead, the hosts that they hold copies for skip to the next block of epochs.

**Options that lost.** To drive on and take the change when a witness returns would drive a retired device meanwhile. A lease would hold up every change after a host's restart for as long as a grid process may be down. A backup cannot be told by its file's age or inode, which a snapshot keeps.

**Tests.** `test_nor_does_one_from_the_moment_at_which_it_was_cut_off` `test_witnesses_that_were_given_up_bring_the_change_back_before_the_next` and `test_nor_does_it_after_a_backup_from_just_before_that_successor`, in `tests/cluster/test_grid_waits.py`.
