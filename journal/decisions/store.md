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

2,000 schedules of the pure store are in the table below. A power cut there takes all members at once, and keeps a random half of the unsynced writes. The schedules find each of four weakened stores.

## A pause to every zone

A host with 7,500 devices, in virtual time, in milliseconds of processor for its worst tick (7 at rest):

| | pause | resume | band |
|---|---|---|---|
| the store, with 1,000 copies a tick and reviews at every third | 161 | 91 | 455 |
| reviews in every tick, digests and orders shared among alike controllers, 450 copies a tick | 63 | 23 | 84 |

Orders are no longer pushed over the radio when hosts carry them. The command asked each host about each zone in each round, and now asks once. Alike devices share one state in the answer.
A grid process made two arrays of the whole fleet's rows for each order, and pickled them for its recorder, which had no use for them.
