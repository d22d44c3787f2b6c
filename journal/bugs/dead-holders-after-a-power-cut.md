# After a power cut, a few dead hosts held up all the others

**How it showed.** With 5 of 48 hosts dead after a power cut, none of the other 43 drove. Two hosts of three waited for the third.

**Cause.** A restarted host waited while two of its holders were silent. Its disk and the grid process's might be one, put back from a backup, and those two might have the only trace of an acknowledged change. The wait did not spread from host to host: each host has some 16 holders among 48, so five dead ones are enough for nearly all.

**Fix.** Every acknowledgment leaves a trace on a majority of the hosts. It is one number for each host, the sum of its devices' versions. If the grid process and the host still reach the highest sum that is reported, and too few are silent to hide a higher one, the host has lost nothing and needs no holders. Otherwise that host alone waits, as before. Reservations of epochs use the same quorum, which replaces the rules for holders, for a first start and for a host that vouches.

A sum can hide a loss: while one device waits for its copy, another's change raises it. So the grid process saves which hosts it has let go on in part, and trusts no sum of those.

**Options that lost.** One counter for the whole grid process would make every host wait after any restore. The versions themselves, on every host, would cost devices times hosts at each start. Ticks fail for hosts that stop as the backup is made.

**Cost.** No change is acknowledged while the grid process reaches only half of its hosts, or fewer; before, any three would do. Up to five hosts that is the same.

**Tests.** `tests/cluster/test_grid_waits.py`, and `IslandSchedule`, in which three hosts hold all copies and two of them return last.

## What no design can have

Each argument is two histories that leave the running processes with the same disks and messages. Clocks do not tell them apart, since they may step, and go back with a restored machine.

**A few that acknowledge, and the rest going on without them.** Let hosts A acknowledge alone, and hosts B go on alone after a power cut, with only host h in both.
1. Power is cut, and B returns.
2. At that same moment all but A die, and the disk of h and the grid process is backed up. A acknowledges a change on h. Power is cut, the backup is restored, and B returns.

B sees the same, and must drive in the first. So A and B must share a second host: if any `k` hosts may be dead after a power cut, a change needs `k + 2`. Three that acknowledge allow one dead host. A majority favors control over changes and still allows both through the loss of any smaller part. Of two hosts, neither can go on alone.

**A lower quorum once hosts are given up.** Of six hosts, let h, a and b acknowledge after the other three were given up.
1. Power is cut, and all but a and b return. Nobody was ever given up.
2. In that power cut h's shared disk is backed up. Then h, a and b start with `--give-up`, and acknowledge a change. Power is cut, the backup is restored, and all but a and b return, without the option.

The only traces of the giving up are on a and b. A quorum can shrink safely only with the word of the old quorum. With the given-up hosts left out of it, `restore_after_giving_up` loses the change. If the three are to drive, the same two histories can give a lower epoch. It is never a repeated one: such a remnant has every tenth block to itself.

**Rising epochs after a remnant's run.** The four that start in those two histories have the same disks in both, so they grant the same epoch, say E. The remnant may restart its controllers any number of times, and must grant a higher epoch each time, so it passes any E. Either it stops for good after a fixed number of starts, or the four wait for the other two, or epochs fall. A gap below E that is kept for a remnant is the first of these. It would end control in the very case that `--give-up` is for, to protect a number that fences nothing there: that run acknowledged nothing, and none of its epochs is granted again.

**Rising epochs for every pair of three hosts.** From one state, start h with a, restore h's shared disk, and start h with b. Or take b first. Each pair starts from the same disks in both histories, so it grants the same epoch in both, and in one of them the later epoch is not the higher. So at most one pair could go on alone. Nothing is acknowledged without all three, so only the number is at stake, and control matters more. Blocks of 100 epochs go to the pairs in turn, so no epoch is granted twice, also in a new cluster. When the third host returns, all skip past what it knows. A floor from the wall clock does not fit: a version's 32 bits hold 14,316 rounds of three blocks, which is ten days at one a minute.

**A host that was cut off and replaced.** Let a host that ran on keep driving through a restart of the grid process, whoever is dead.
1. The grid process and all other hosts die, and the grid process returns.
2. At that same moment the host is cut off, and the grid process is backed up. A successor acknowledges a change. All but the old host die, and the grid process returns on the backup.

The two see the same, so such a host [waits for the witnesses too](cut-off-host-confirms-a-backup.md).
