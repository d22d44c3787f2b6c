# A cluster is divided into cells that stand alone

**Problem.** Backup hosts were the next four by number, and a team's numbers are far apart. So every grid process counted nearly every host: 38 to 40 of 40.
With 11,400 devices in four areas, an area whose neighbors were dark took no change, and all of its 2,709 devices lost control once its grid process restarted. One dark area stopped everybody's installations.

**Decision.** A cell is some grid processes with hosts of their own. The protocol is unchanged: to it, a cell is a whole cluster, so `giving_up.m` holds as it is (run again for 5 and 6 hosts).
The plan names each machine's cell. One without them is one cell, as is every stored cluster, whose copies therefore stay where they are.

| real processes: 11,400 devices, 40 hosts, 4 grid processes, one run each | before | now |
|---|---|---|
| an area is left alone | no change is taken | changes in 1.0 s, an installation and a pause |
| and its grid process restarts | 2,709 lose control for good | the same, and control 1.0 s after the process is ready |
| an area's hosts and grid process are dead | no installation elsewhere | nobody else notices |

Three changes were needed, each for one thing. Hosts and a backup ring of its own give a cell its quorum. A restart waited 60 s for the beat of dead grid processes, and now waits 0.5 s. Tags let it install.

## The size of a cell

A grid process is the commit point, so a cell cannot be less than one. 2,000 draws of dead hosts for each row. "Worst zone" is as in [wide teams](wide-teams.md): the median over draws, and the most.

| fleet | hosts in a cell | worst zone, a tenth dead | a third dead | devices that take no change, a tenth dead | a third dead |
|---|---|---|---|---|---|
| `noon:11400`, 4 grid processes | 40 | 23%, 46% | 50%, 86% | 0 | 0 |
| | **9 to 11** | 23%, 47% | 51%, 82% | 0.0% | 13% |
| `noon:114000`, 8 grid processes | 33 | 21%, 36% | 50%, 80% | 0 | 0 |
| | **8 to 13** | 20%, 44% | 51%, 91% | 0.0% | 12% |

So control loses little, and changes pay: with a third of all hosts dead at random, an eighth of the fleet takes none. Loads differ by up to 11%, where they were equal.

- **A cell for each grid process, however small,** lost: `noon:150000` would have three hosts in each, where wide teams showed that four lose whole zones.
- **Never under ten** lost for small fleets, whose teams are narrower anyway. The least is a team, and five hosts.
- **More grid processes by default** lost for `prepare`: a user's script would start one, and leave the rest of the fleet dark. `run` does take more.
- **Hosts in a row as a cell** lost to the promise that a rack's machines are listed together.
- **A beat for each cell** lost. Weather, the scenario's operator and a shared record have one clock, and following a beat never makes anybody wait. The same link carries revocations between cells.

## Names

Asking every grid process kept names unique, and let one dark area stop all installations. Options:

- **Unique within a cell.** A plain name then needs every cell's answer, or it may reach the wrong device. One dark cell would stop changes to every installed device elsewhere.
- **Each name belongs to the cell of its hash.** A dark cell would stop its share of all installations.
- **A tag, chosen.** Other cells are still asked. If one is dark or cannot say, the device is `NAME@cellN`, which no other cell gives. Tables and records never hold a name twice.

`cell_names.m` found a fault in the first draft. A command took the only tagged device for a plain name, while another cell was in the middle of installing that name. Now a cell says that it is installing, and the command asks twice. Without either, the model fails.

## How to go on

1. A grid process still reads the whole fleet's tables, since its record holds them and events are parsed against them. A host reads only its share. A record for each cell would end that, and is what an audit by cell needs.
2. Grid processes of one cell still need each other to install. Tagging by grid process would end that, but would rename devices in stored clusters.
3. [One cell hands over alone](one-cell-hands-over.md), but all its processes begin again. Model the change of members before moving single devices.
4. A stored cluster cannot be divided. That needs devices to change cell at a handover, with a ring before and a ring after in `Moves`.
5. One store for orders, switch states and revocations comes next, and then records and epochs. `control/registry/quorums.py` has the arithmetic so far. A revocation is still acknowledged on any three machines, and not on three in each cell.
