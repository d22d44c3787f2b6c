# Hosts that ran on command through a restart of their grid process

**Problem.** With half of a cell's hosts dead, a restart of the grid process stopped all control there, though every living controller had its record.
An [earlier exception](../bugs/cut-off-host-confirms-a-backup.md) for such hosts had lost changes: a backup from the moment at which a host was cut off and replaced looks like sound data.

**Options.**

- **Believe two hosts that agree with the data.** One partition cuts off many at once, so this only makes the loss rarer. It also leaves a single survivor out.
- **Give up the dead by itself.** That drives a retired device after such a restore.
- **The file's inode or age.** A snapshot keeps both.
- **A note outside the data, chosen.** No message and no disk can tell a backup, but a machine that has not booted can. Each save gets a random id, and a file in the temporary folder names it, with the boot's id.

A start on the noted save knows all that the last run knew, so it is as safe as if that had only stood still. A host that was measured to its end goes on in the epochs that it has.
Nothing else changes: the host stays undecided, gets no new epoch, and begins no change until a quorum has answered.

**What the model showed.** `running_on.m` fails without the note. It also fails if a start on a backup notes its own saves, since the second start would then trust them. So a run notes none until it has heard a quorum.
The first draft noted a tick, and not an id. Its model failed on a change of a successor in the very second in which the old host was last measured.

**Measured.** 5,700 devices on 20 real hosts, with 11 killed and then a grid process restarted whose cell had 4 of 9 left: none of 2,563 devices lost control, and the longest gap after the process was ready was 1.4 s.
Of that, 1 s is the wait for hosts that may still answer. In virtual time, all four cases with about half dead go on, where none did.

**Limits.** After a boot, in a new container, or off Linux, it waits as before. So does a host that has restarted too.
A grid process that was replaced on another machine, and is started again on the old one, commands the hosts that never reached its successor. So would one that had kept running.

**Later.** A process whose hosts ran on no longer waits that second: it begins without them, and takes the others as they answer. The longest gap in one run of a lone area was still 1.5 s.
A start on a full disk could not reserve epochs, so nobody commanded. A host now keeps the file that it replaced as its next draft (`write_in_kept_room`), which needs no new block.
