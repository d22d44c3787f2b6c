# Tallies vouched for hosts that lacked a change

All but the last were found by reading [the witnesses](dead-holders-after-a-power-cut.md); that one by schedules that restore one disk again and again. [Two more](dropped-proposals-outrank-a-change.md) have their own entry. Each case has a test in `tests/cluster/test_grid_waits.py` that failed first. In the first two, six hosts start while the two holders of a change are silent.

| how it showed | cause | fix |
|---|---|---|
| A change from before an upgrade was lost, if a shared disk was restored or lost at the upgrade. | No tally was read as a tally of 0. | Data from before the witnesses puts every host in doubt. Empty data does so if a host has a store but has never saved a measurement. |
| One device waited for its holders, another was changed, and the grid process lost its data. The first device's change was lost. | The doubt was on the lost disk, and the host's own copy reached the sum. | A host that raises the sum is in doubt too, unless it last measured all its devices in one tick. |
| Half of the hosts ran with `--give-up`, and their shared disk was restored. The others acknowledged a cut. When all met in a power cut, the forgotten run's raise replaced it. | That run's epochs were on no quorum, so its copies and its tally outranked the later run's. | A tally is told only once its epochs are reserved on a quorum of all hosts. A host that lacks nothing takes no copy that it does not have itself. The second alone still lost a change that had been committed. |
| With a host given up, an epoch was granted twice after a restore, or fell. | Hosts that were no quorum used any block, and two of four passed for a pair. | Only a cluster of three has pairs, and they keep to their blocks. Any other remnant has every tenth block. |
| A shared disk was lost, and later restored from a backup. A change that was acknowledged in between was lost. | The backup showed its proposal as dropped. The run on empty data had put it in force, under its old version. | A host that lacks a witnessed change takes such copies too, as on empty data. |

**Cost.** The first start after an upgrade waits for holders, as it did before there were witnesses. So does a start on empty data beside a host that has restarted before its first measurement. Two hosts of four wait unless both others are given up. A remnant's start takes a second longer, and skips up to 1,000 epochs.

**At rest** every witness heard all tallies each second. Now it hears a datagram a second. With 1,000 hosts that all have changes, that is 1,000 datagrams a second each way in place of 8,000, and 0.09 s of the grid process's time in place of 0.43 (`Witnesses` alone, without sockets). A tick with a commit still takes 57 ms there.

**Options that lost.** To doubt every host that gives a change back would make the loss of the grid process's disk alone wait for dead holders. To ignore a tally that no quorum has fails as soon as one witness is silent.

**Wrong guess.** A returning third host seemed able to witness a change before the others had skipped past its epochs. It stores no copy before its first measurement, which comes after that skip.
