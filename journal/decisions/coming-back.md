# Coming back

**Problem.** After a loss of power a cell needed 10 to 22 s from the start of its processes to its first tick, and the target is 5 s.
A grid process [read the whole fleet's tables](where-the-time-goes.md), though a cell needs nothing of the others.

`benchmarks/coming_back.py` starts the last cell of a fleet, kills all of its processes, and times the restarts. Every figure here is from **4 cores** of a machine that others used meanwhile, with warm files.
The same host took from 1.2 to 2.0 s of processor time from one minute to the next. No figure is of a real loss of power, after which the disk's cache is cold.

## Where a restart's time went

Two runs each, with the layout that `prepare` chooses. A cell then has up to 30,000 devices.

| fleet | hosts, grid processes in the cell | first tick | a grid process until it is ready | a host |
|---|---|---|---|---|
| 11,400 | 4, 1 | 2.1 s | 1.5 s, 286 MB | 1.2 s, 180 MB |
| 150,000 | 9, 2 | 6.2, 6.3 s | 3.1 s, 531 MB | 1.5 s, 189 MB |
| 750,000 | 8, 2 | 14.6, 14.9 s | 11.6 s, 1,380 MB | 1.7 s, 202 MB |

A start is processor time, and hardly any of it is waiting. From the last process being ready until the first tick took 0.2 to 0.7 s, with the hosts' catching up in it.
Of a host's time, two thirds are imports (NumPy 0.1 s, Numba 0.2 s, and some hundreds of our own modules), and a fifth goes to finding and loading its machine code. Nothing is commissioned at a start.

The whole fleet was read in more places than I knew of:

| who | why | at 750,000 |
|---|---|---|
| the grid process | to cut out its regions | 10 s, and 1.1 GB |
| its recorder, after each restart | to ask the hosts for orders that it had missed | the same tables again, during the first ticks |
| the audit of each period, so every 4 minutes | to cut out its regions, and to build a blank auditor for **every** region of the fleet, only to read that one's accounts | 36 s, and 1.5 GB |
| every host and grid process that has `scenario/` | a digest, to notice an edit | 0.3 to 0.4 s |

## Decision

`prepare` writes `shares/grid-N.npz`, as it does for hosts. It holds the process's regions as the loader gives them, and a few numbers about the rest.
A process that lacks the file, or finds it damaged or of another edition, cuts the same share from the tables with the same function, and logs that. So there is one way to run, and earlier folders open.

| option | verdict |
|---|---|
| The part as a scenario folder of its own | Not built. Orders and switches of other parts would fail its checks, and loading works things out from the whole. |
| A cache in the process's own data | Not built. It would not help a new edition or an empty disk, where nobody commands meanwhile either. |
| A pickle | Not built: a file of the folder could then run code. The packed form is 60 lines. |
| Cut the shares from the scenario that `prepare` has in memory | Not built. It may differ from what loads, in the numbers of events and in installed devices. To read the tables back costs 8 s at 750,000, which commissioning hides. |
| Divide the record by cell, as [an earlier entry](the-cost-of-real-time.md) thought necessary | Not needed. A record is begun from copies of the files. An order names only a zone, and every share has all zones. |

What still needs the fleet gets it at need. The first installation reads the names, between ticks, and keeps their hashes. A request that is added to a running record has the recorder of process 0 read the tables.
An added event of weather is applied to the names that a share has. So with several grid processes, a misspelt name in one no longer gets a warning from them. The audit still refuses it.

A table whose size and time are those that `prepare` left is taken for unedited, as `rsync` takes it. Whoever reads or copies the tables still takes their digests.

## What each change gained

| change | measured on | before | after |
|---|---|---|---|
| the share | a grid process until it is ready, 750,000 | 11.6 s, 1,380 MB | 1.7 to 1.8 s, 308 MB, with the next row |
| size and time in place of digests | a host until it is ready, 750,000 | 1.7 s | 1.4 to 1.5 s |
| both | **first tick**, 750,000 | 14.6, 14.9 s | **4.2, 4.6 s** |
| both | first tick, 150,000 | 6.2, 6.3 s | 5.7, 5.9 s, in a minute when each host took 1.9 s in place of 1.5 |
| both | first tick, 11,400 | 2.1 s | 2.5, 2.7 s, when each host took 1.7 s in place of 1.2 |
| the audit seals from the share | 10 s of 37,500 devices among 750,000; one run and two | 36 s, 1,508 MB | 4.5 s, 377 MB |
| the hosts in a radio's reach are marked in a kernel | a host of 7,500 on `fsk150` | 0.26 s | 0.11 s |
| `prepare` commissions each cell by itself, beside the writing of the tables; parts are cut in one sorting | 150,000; one run | 19.4 s | 10.6 s |
| | 750,000; one run, the second under a profiler | 98 s | 50 s |

The limit of `prepare` is its processor time over the four cores: 6 s and 32 s. What is left in one process is the reading of the user's tables (8 s at 750,000), the checks before it begins, and the writing and reading back of the tables (17 s), which more cores would expose.

A cell that is commissioned alone gets the same settings but for rounding, which breaks some ties otherwise: between two landmarks of a district, or two neighbors in a ward's row. So `prepare` of a later edition goes by cell too.
A fleet of one cell is commissioned exactly as before, and so is every simulation.

## What stands in the way

A cell of 75,000 devices on `fsk150`, with ten hosts and two grid processes among 750,000, took **7.4, 7.6 and 8.9 s** on these four cores, before the kernel above. That is its limit here: ten hosts of 2.2 s, two grid processes of 1.9 s and two recorders of about 1 s are 28 s of work.
Eight such cores would need 3.5 s and the last 0.5. That was not run here.

- **Each process imports for 0.8 s.** The profile is flat. Forking all processes of a machine from one, as `run` does, would save most of it, but a supervisor starts them one by one.
- **A host's start grows with the orders in its store,** by 0.09 ms each: 30,000 spent and waiting orders took it from 1.3 to 4.0 s. Each is decoded in the store, and again for the controllers. I guessed at the garbage collector, and switching that off gained nothing. Spent orders would have to stay undecoded.
- **A new record copies the whole fleet's tables,** at a first start and at each new edition or placement. That adds 1.4 s and 180 MB at 750,000.
- **A first start waits for the other cells' beat,** for `--wait-s`. A restart does not.
- **`check` reads all tables,** since its verdict is on the whole fleet. So does the audit of an edition's first period, which needs the last edition's.

## What was looked at and left

- The hosts' extra work in their first seconds. With 7,500 devices each, the first second took 177 to 226 ms against 110 to 130 later, and the profile had no peak.
  The outside check of it gave -0.1 s for 21,000 devices, and 3.1 s against its bound of 3.0 for 60,000 on these four cores. Nothing here changed it.
- Plain commands, three runs each: `--version` 0.05 s, `status` 0.31 s, `pause` 0.9 to 1.0 s, of which 0.44 s is processor time, and `simulate small` 2.6 s, of which 1.6 s are imports.
