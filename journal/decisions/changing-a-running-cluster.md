# Changing a running cluster

## The problem

`prepare` always made a new cluster, so new wires or one more host forgot every change and installation. The registry's protocols assume fixed members in four places:
the ring of backup hosts, the quorum of witnesses, the majority that votes on installations, and the tally, which is the sum of the versions on one host.
Records go by a device's row, and orders by a zone's number, and both came from the order of a table.

## Options

None but the last was built; the others fell to the case that is named.

| option | why not |
|---|---|
| A fixed number of hosts, which move between machines by `--generation` | No quorum changes, but three hosts stay three. |
| Devices move one host at a time, as machines restart | A moved controller is deaf until all its neighbors' hosts have restarted, which on 1,000 machines is an hour. Tallies would have no fixed owner. |
| Tallies by a device's first host, so that a move leaves them as they are | Two hosts then share a tally. Changes on one raise it, and hide that the other has lost one with a disk. |
| Joint quorums of old and new hosts | A further protocol, through lanes of epochs, giving up, and the ledger. |
| Moved controllers start on an empty disk, and search as after a loss | The search reaches only the new backup hosts. Facts are not searched for at all, so a pause whose three holders all move is lost. |
| **Editions roll; placements change at one moment, and disks move with their controllers** | Taken. |

## What was built

- An **edition** changes wires and settings, and no member. Ids and zones keep their numbers by name. Machines take it up in any order.
- `prepare` first has each grid process append a closing line to its ledger, and takes all installations into the tables. So no id is given twice, and a new placement can begin an empty ledger.
  The price: `prepare` needs the cluster running, and installations wait until the edition is in force.
- A **placement** is named in each greeting, and processes of two placements give each other no ticket. Each notes its own on disk before it speaks. So no protocol sees two sets of members.
- Before a host starts under one, it fetches its new controllers' entries, and those that it is to back up. To the registry that is a restart on a disk that may be old.
- The new tallies begin empty. Until they cover every device, which reuses the mark of an upgrade, a grid process needs all but one of the old and new hosts, and takes the newest copy on any.
  My first rule kept "two copies besides its own host's". After a move the own host may be one of those two holders, so that lost a change with one disk.

The cost is that all controllers restart at once. A restart of the grid process already stops them all, and a handover adds little to that.

## The model

`benchmarks/models/handover.m`, with rumur: five hosts, two changes, any restarts, and one shared disk that goes back.

| old hosts, new hosts | states | result |
|---|---|---|
| 0 to 3, 1 to 4 | 426,863 | no error |
| 0 to 4, 2 to 4 | 18,941 | no error |
| 0 to 2, 2 to 4 | 8,991 | no error |

Each of three weaker rules loses a change: two silent hosts, trusting the new tallies at once, and switching drained hosts off before the mark. Six hosts did not finish in 200 s.

## Agents

A pilot could be prepared again already. Two things were missing. Zones took their numbers from the table's order, so new wires could give an order to another zone.
And a new box needed its neighbors restarted. A running agent now reads new neighbors from its file, hears them and is their witness, but keeps its own witnesses until its next start, so no majority changes.
It cannot confirm to such a newcomer that it has no twin, so its word counts there as that of a disk which may be old.

## The drill

`benchmarks/change_drill.py`, on a shared machine under load. A gap is the wall time between two `status` answers that show a device's controller, so it includes the drill's own kills and its polling.

| run | changes, none lost | longest spell outside the pause | longest gap |
|---|---|---|---|
| 11,400 devices, 4 hosts, `--kills 2` | 303 | 4.6 s | 7.9 s |
| the same with `--kills 4 --seed 5`, rolled in from the build of "Seal links with AES-GMAC" | 308 | 8.4 s | 8.8 s |
| 600 devices, 8 hosts, 2 grid processes, `--kills 4 --seed 1`, before there were keys to rotate | 268 | 3.6 s | 7.3 s |
| 6 agents on OpenDER, `--homes 6 --kills 1` | 80 | none | 8.4 s |

At 11,400 devices a host stepped again 1.9 to 2.1 s after it had left its placement. The agents' street would reach 1.06 pu without control, and standby curves hold it while a box restarts.
My first drill of agents had a gap of 12.3 s, of the drill's own making: it left a box off for the 6 s in which `pause` waits for the rest of the zone. It now starts the box once the others have the order.

## What I got wrong

- A later edition's record begins at a tick past 0, which the audit took for a hole, so a fleet with no end stayed unproven for good after any change. The record now notes its first tick.
- `handover` at first only asked for each machine's edition. A host that had not been sent its next share passed, and would have exited at the move.

## Not done

The number of grid processes is fixed, and a device keeps its grid process. A handover places every device anew, so it moves more than it must, and hosts fetch only after control has stopped:
with years of request ids on the disks that will take longer, which I did not measure.
