# One store for a cell's orders, switch states and revocations

**Problem.** Three things were each kept in a way of their own. An order was saved once for every controller, again in a book, and fetched zone by zone. A switch state lay only on its zone's hosts. A revocation was acknowledged on any three machines of the fleet.
A start needed all hosts but one, so with two dead a 15-bit hash in the inverter had to be explained by guesses: up to four ends of orders, up to four former orders, and a weaker rule for lost grid data. Three known issues came from those guesses.

**Decision.** `store` is a map that every host of a cell keeps whole. `control/facts/keeping.py` puts facts in it, `supply.py` hands them to controllers, and `orders/host_doubts.py` ends doubts by it. Boxes keep their gossip, poll and marks.

## The quorum

| option | an order is acknowledged with | a lost disk catches up with | verdict |
|---|---|---|---|
| three disks, as before | all but 3 hosts dead | 1 dead | needs the weaker rule, which the model had shown to be unsound |
| **a majority, and at least three** | 4 of 10 dead | 4 of 10 dead | taken: it is the arithmetic of tallies, so a grid process on lost data and its hosts wait for the same machines |

The price is that a pause is not acknowledged while half of a cell is down. It is in force all the same, and the answer names who has it. A zone on three hosts, one of them dead, gains: its pause was not acknowledged before.

`benchmarks/models/store.m` holds for 3, 4, 5 and 6 members (355,575 states). It fails with one round, with two silent of five, and with two bad disks.
**A wrong guess:** that a second round could ask "do you have it?" with no boot. The model found three members that each lose a disk between their answers, and are given the item again. A member need not have caught up before it votes, though: that holds, and it lets a restarted host vote beside two dead ones.

## What the inverter keeps

| option | why not |
|---|---|
| a wider hash of the device's own orders | A resume replaces its pause, so a host that lost its disk never sees that set again. A disk that is one order ahead also differs |
| a host's boot and a count | Peers must remember a cursor for each boot of each host, and a handover voids them all |
| nothing, and idle until a quorum | A reserve would then take a partitioned host's vars away |
| **the digest of the whole store, and each store's history of digests** | |

A history answers "have I all of that?", as a commit's ancestors do. All hosts converge on the same digests, so one peer can vouch, also after a handover. A history may forget, and then a quorum decides. A false yes has a chance of 256 in 2³².
An erasure or a history must not reach the disk before the items that justify it, and a pull begins again if its peer forgets an item meanwhile.

A pull that has refused an item counts toward no quorum. A host on an empty disk may not yet know a new operator's key, and would otherwise take "none of these is signed" for "there is no order".

## Faults

A power cut takes all members at once, and keeps a random half of the unsynced writes. The schedules find each of four weakened stores.

| schedules | failed | in them |
|---|---|---|
| 2,000 of the pure store, from seed 9000000 | 0 | 41,727 items acknowledged, 60,052 gets, 11,861 bad disks, 21,843 unsynced writes at a power cut |
| 1,000 of orders on hosts, from 9600000 (`fault_schedules.py --store orders`) | 0 | 3,448 pauses, 2,726 resumes, 6,058 bad disks, 2,025 power cuts |

## Records in its shadow: the gate is not passed

`fault_schedules.py --store records` also puts each acknowledged record in the store. A host that has caught up must find it there. Of 2,000 schedules from seed 9500000:

| | |
|---|---|
| records acknowledged in the shadow | 70,869 |
| final records that equal the registry's | 9,323 of 9,323 |
| gets that missed one, with one bad disk at a time | 0 of 10,028 |
| **the same after two bad disks at once** | **64 of 2,685** |
| schedules that failed | 4 |

The registry outlasts two bad disks, because the inverter's version tells a host that its copy is old. The store alone does not, as its model says. So records stay where they are.

The four (9500360, 9500605, 9500675, 9501235) have a solar device's very first command arrive 9 to 18 ticks old, and so more than a step of the ramp from the output of the standby curve. The first also fails without the shadow, and before there was a store. The others pass without it. It is not mended.

On real processes, the load checker has run with one seed of the gate's ten, and found nothing.

**To move records:**

1. Give `store.m` a witness, which keeps the highest stamp that it was shown. A get ends only at an item that is as high. It must hold with two bad disks.
2. Make the same rule in `ShadowDrill`, from the inverter's version. The 64 must become 0.
3. Keep a record on its three holders only. A cell's whole map would multiply the writes of each change.
4. Only then delete the registry's copies, repairs and checks, with samples of released disks first.

## A pause to every zone

A host with 7,500 devices, in virtual time, in milliseconds of processor for its worst tick (7 at rest):

| | pause | resume | band |
|---|---|---|---|
| the store, with 1,000 copies a tick and reviews at every third | 161 | 91 | 455 |
| reviews in every tick, digests and orders shared among alike controllers, 450 copies a tick | 63 | 23 | 84 |

Orders are no longer pushed over the radio when hosts carry them. The command asked each host about each zone in each round, and now asks once. Alike devices share one state in the answer.
A grid process made two arrays of the whole fleet's rows for each order, and pickled them for its recorder, which had no use for them.

`benchmarks/operator_load.py`, on real processes. Other work shared the cores in each run, so none says what a quiet machine does:

| | pause, with the ramp | resume | band | changes a second |
|---|---|---|---|---|
| 15,000 devices, 3 cores | 5.3 s, none late | 2.1 s, none late | 3.1 s, 20% late | 128, with 61% in four zones, none late |
| 150,000, 32 cores under a load of 50 to 80 | 8.2 s, 10% late | 8.4 s, 16% late | 46% had it after 17 s, 59% late | 150, and 64% late |
| the same under 35 to 65, with no order in force | | | | 754, with 23% in four zones, none late |

The targets were 5 s, 2,000 changes and none late. All three are missed.

- **A band** costs a host of 2,500 devices about 22 ms in each tick in which any of them takes it, to build controllers anew, and 0.09 ms for each that does. So a slower pace hardly helps: at a fifth, a tick still takes 27 ms, against 43. Next: change a band in place, with no new controllers.
- **A change** costs 3 ms, with 42 radio letters, 28 between hosts and 18 writes. Two thirds of that are the checks of its copies afterwards. Fewer checks would find a lost copy later, so they stay until records move.
- The server cut each request off at 16 kB, whatever its limit for a body, so a pause of a few hundred zones reached nobody. `orders/test_many_zones.py` has that case.

## Later: losses of power, and ten seeds

`benchmarks/power_cuts.py` gives each machine a file system in a file, and shuts all of them down with no flush. In 20 such cuts of a cell of five hosts, six with a disk emptied too, nothing acknowledged was lost. It has no switch states.
It did find that the record's notes of orders were never synced. The limit held, the record had lost it, and the audit called that a breach. They are now synced before they are called noted.

The load checker ran with ten seeds, 6701 to 6710, and found nothing lost, counted twice or untrue. Four of them flag a step past the ramp. Those that I looked at are each a first command in a new epoch, within one step of the output but not of the last set-point. The audit allows that. Its option for ties no longer runs, so no seed had a switch.

One of 200 schedules of orders from 9720000 fails, 9720071, and did before this work. It is a false alarm. A host took a resume, died before its inverter showed that, and missed the next pause. The judge took the first pause's restraint for the second's.

**The old decoders stay where they are.** Only `HostStore.convert` could move to `fairvolt upgrade`. But a host may be started on a backup of any age, also on a full disk, so it must read those rows itself. The rest is the protocol by which a grid process distrusts an earlier release's data, which no single disk can settle.
