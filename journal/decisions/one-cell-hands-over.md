# One cell hands over, and few devices move

**Problem.** To add one host to 40, with 11,400 devices in four cells, every process was restarted by hand, thousands of devices moved, and then all stopped for seconds.
The aim is that at most twice the host's share moves, and that no other device goes 2 s without a controller.

## Which devices move

The cell was placed anew, and each place went to the host that had most of it. Now the added host takes rows from the team of the fullest host, and a drained host's rows go to its team.
Each move is the cheapest by the costs that a new placement uses. A host that is added along with a drain takes just the drained one's devices. A cell that doubles or halves is still placed anew.

"Cost" is that of stand-ins that share a host. "Parted" counts the further pieces into which the mesh falls, summed over the death of each host. No neighborhood came to span under three hosts.

| devices, hosts | | moved | cost | parted |
|---|---|---|---|---|
| 2,850, 10 | before | | 28 | 40 |
| | one more, placed anew | 2,273 | 14 | 40 |
| | **one more** | 259 | 32 | 40 |
| | then one drained | 259 | 110 | 40 |
| | ten times each | | 276 | 41 |
| 47,000, 10 | before | | 788 | 622 |
| | one more, placed anew | 37,827 | 674 | 624 |
| | **one more** | 4,272 | 712 | 622 |
| | then one drained | 4,272 | 2,304 | 622 |
| 11,400, 100 | one more, placed anew | 9,616 | 1,684 | 156 |
| | **one more** | 103 | 1,280 | 157 |

So a drain costs some of the spread, since nobody makes room: three hosts cost 6,610 for 2,850 devices. What that does to a spell was not measured.
My first draft tested the mesh only as it was before the moves, and left 695 pieces where 622 had been. It now tries twelve times, and each try learns from the last one's cuts.

## Who takes part

Each cell has its own number of placement, and a process sees the folder as its cell has it. To the protocol a cell was a whole cluster already, so no quorum has other members, and `handover.m` holds as it is.
Grid processes of two cells now link under any placements. All that crosses there is the beat, names and revocations.

Two things are still of the whole fleet. A record has one table of hosts, so a grid process that shares its `--out` with the moving cell gives way at a knock, and begins again beside hosts that run on.
So does the one that plays a scenario's operator, which must find the moved devices.

**The new edition still reaches every machine.** I looked for a way to leave other cells on the old one, and found none that is small. `prepare` takes all installations into the tables, since ids must ascend there,
and a cell that went on installing would give ids below the tables' last. So `handover --restart` has the processes begin again in turn, and nobody has to log in. That still stops each grid process for as long as a restart does.

## The gap

The longest time without a new measurement at an enrolled controller, polled five times a second. Six cores of a machine at a load of 35 to 80; one run each.

| | 11,400 devices, 40 hosts, 4 cells | 5,700, 20, 2 | 45,000, 10, 1 |
|---|---|---|---|
| a placement for each cell | 2.9 s, for 3,007 devices | | |
| the recorder exits at once, the next one is ready, and the tables are kept | | 1.8 s | 2.7 s |
| the record's tables are not written anew | 1.8 s | | 2.5 s |
| a start's first six rounds take 25 ms, if all hosts are there | 1.7 s | 1.4 s | 2.2 s |

Of the first row's 2.9 s, 0.7 were the recorder's interpreter as it ended, and 1.3 the next one's imports. Of the 2.5 s, the hosts' new start takes 0.6 to 0.9, four rounds with the grid process 0.6, and new epochs 0.4.

## Later: other cells stay on their edition

The obstacle was the ids. But a grid process need not run an edition to give that edition's ids. If the user's tables are unchanged, `prepare` has each other cell write a line in its ledger with the new tables' last id, and installations go on from there.

- A cell on an earlier edition does not know the names that the moving cell has installed since, and that cell's ledger is gone after its handover. So a grid process now also says that such a row of its tables is taken.
- A grid process that shares its record, or plays the operator, still begins again. Its hosts do not.
- To close no other cell at all lost: its installations would lie among the tables' ids, and every reader takes them to lie above.

`handover --restart`, with 11,400 devices in four cells, on four cores of a machine at a load of 60 to 110. The longest gap, in one run each:

| | the moving cell | the others |
|---|---|---|
| before, with two cells | 2.7 s | 2.7 s, of which 1.2 s for the recorder's imports |
| other cells stay; no wait for the recorder; tables are read while the last edition runs | 2.6 s, 3.4 s | 0.5 to 0.7 s, as with no handover |
| a host that expects a handover freezes only its imports | 2.4 s | 0.6 s |

There, twelve hosts share the cores, so processor time sets the gap. A host's fell from 0.38 to 0.23 s, since a full collection of garbage had searched all imports. Most of the rest is its fetch, with a TLS handshake for each source.
I blamed stalls at new sockets on the kernel's table of files, and sized that at the start. A growth does take 40 ms beside threads, but these stalls were the collection, which hid from my sampler.

## What is left

The whole cell still begins again, so its controllers forget their plans, and a cell of tens of thousands misses 2 s.
To move single devices, records and epochs must be in the store first: a tally is the sum over one host's devices, so it cannot follow a device. Rows must also be able to leave a running batch.
That changes the members of a running quorum, and needs a model before any code.
