# A box works before its neighbors exist

**Problem.** A first start needs every neighbor, since it [cannot be told from lost disks](../bugs/blank-witness-votes.md). With one of 20 boxes not yet mounted, 8 others never left `recovering`.

| option | verdict |
|---|---|
| Start alone after a wait | A replacement in an outage would forget its cut |
| A flag in the box's file | The file is what a replacement is flashed from |
| Prepare again for each home | Works today, but changes every file and needs a visit to each neighbor |
| Count an absent box as a blank answer | Still needs most of the planned neighbors, so the first box of a street never starts |
| **The office tells one start which neighbors exist; from then on the set of witnesses only grows** | Taken |

No quorum changed. A start has a fixed set of witnesses, as it had from `[neighbors]`, and growing it between two starts is what an edit of that table did.
A poll of a larger set finds what a smaller one stored. It needs all of its members, or as many that know the record as meet each of its majorities, and those are at least as many as meet each majority of the smaller set.
That was only argued, and it is wrong: see [the model](#what-the-model-found).

- The word is signed for one start's random number, so a recording is useless. The folder's list is written first, and takes in every box that answers and every witness that those name.
- A box that never had the word keeps all planned neighbors, and so does its replacement: `install` refuses it.
- A box takes any planned neighbor that proves to be there, and needs no word for that.

**Wrong guess.** I first held up only changes while a box listened for new neighbors. The test's box came back on the disk that it had alone, and showed its old rating. It now claims nothing until it has listened.

`benchmarks/office_drill.py` installs six real boxes one by one through one of them, and then engages, cuts, pauses, revokes, resumes and releases, with four kills. With seed 1 and 20% loss no answer was untrue.

## What the model found

`growing_witnesses.m` lost an acknowledged cut in two ways. `durable/test_growing_witnesses.py` has both.

- **Newcomers outvote the holder.** A box has one witness. Three newcomers overhear its record, and miss a cut. The box loses its disk and is told of all four, and the three pass for witnesses that have forgotten nothing. It takes one bad disk, and one neighbor down.
- **An old image polls too few,** as was known.

| option | verdict |
|---|---|
| Newcomers store nothing until they are told | Mends the first only |
| The size of the set in the epoch | Two lists that fork from an old image can have one size |
| Joint majorities of every list since the last change, as in Raft | It needs a chain of lists in the record, and gains only a growth beside a dead witness |
| **The record names the witnesses. Growing needs all of them to answer and to store it, and then a second write says that they have** | Taken |

| neighbors, epochs | | states | result |
|---|---|---|---|
| 3, 3 | | 23,094,328 | holds |
| 3, 3 | two witnesses at least, and one loses its disk too | 10,404,169 | holds |
| 4, 2 | | 32,520,638 | holds |
| 3, 3 | as it was before | | a cut is lost |
| 4, 3 | as it was, with no old image | | a cut is lost |
| 3, 3 | stored on a majority only | | a cut is lost |
| 4, 3 | with one write | | a version has two contents |
| 3, 3 | an image from when it had no witness | | the same |

Four neighbors with three epochs were not run to the end, and twins are not in the model.
The list lies in front of the driver's note, where a neighbor of 0.3.0 sees only bytes. A box that was never given the word names none, and is as it was.
A box with any witness no longer listens for 10 s at each start, and no longer grows at a start, when a dead witness would block it.

**Left open.** An image from when the box was alone looks just like a box that still is. Nothing can tell them apart while its neighbors are silent. And a named witness that the box's file does not list counts as taken out.

## After an upgrade

A record of 0.4.0 names no witnesses. So the first start after the upgrade counted as a growth, and [needed every witness](../bugs/an-upgraded-box-needed-every-witness.md).
Such a record now counts as naming the list that 0.4.0 wrote, if the start has just that list. A list that this release writes says so. The model has this as `UPGRADED`.

| neighbors, epochs | | states | result |
|---|---|---|---|
| 3, 3 | | 5,925,349 | holds |
| 3, 3 | two witnesses at least, and one loses its disk too | 3,223,118 | holds |
| 4, 2 | | 3,136,825 | holds |
| 4, 2 | it counts as naming the list of any start | | fails |

An image from before 0.4.0 last took a witness is not in the model, and is no safer than it was in that release.

## What a new box must know

Orders and revocations reached a box by radio alone, and a new one [may have no neighbor yet](../bugs/a-new-box-knew-no-orders.md).

| option | verdict |
|---|---|
| `engage` asks the zone | It leaves the revocations, and a box that watches would still be asked by a revoked token |
| The orders inside the signed word | A zone may have 400, and a box whose neighbors are all new starts with no word |
| Go on once the boxes that answer outnumber the silent, as a box's own poll does | Three boxes of seven can acknowledge a pause, and then be the silent ones |
| **List the box, hand it a whole view's orders and the revocations, see them saved, and only then sign the word** | Taken |

No quorum changed. The view is the one that `orders` takes. New boxes are left out of its count, since they hold nothing, and `installed.json` remembers which those are for a repeated command.
Each box that is installed has every order, so an order stays on as many disks as the larger zone needs.

The cost is availability: two silent boxes in a zone hold up every installation there. In a large pilot that will be usual, so `--without-silent` exists. It is off because the answer is then not whole.
A box that has lost its disk and has witnesses waits for no view. Its record has the mark of its orders.

Switch states are not handed over. A new box with no radio neighbor takes its section to be fed as the tables say.

## Probes side by side

Probes went one at a time, since each checks that the voltage moves with its vars, by 0.001 pu. Now they run together while each feels under half of that from all the others.

My first rule knew only feeders and transformers. Harrowmere's feeders hang behind substation transformers, so it saw two feeders, and needed 29 hours for 5,000 boxes.
The folder now lists the boxes in the order of a walk along the wires, each with the impedance that it shares with the one before. Any two share the least of those between them, so two numbers for each box give every pair.

| boxes of Harrowmere, seed 1 | turns | at 77 s each | before |
|---|---|---|---|
| 20 | 20 | 26 minutes | the same |
| 300 | 117 | 2.5 hours | 6.4 hours |
| 5,000 | 153 | 3.3 hours | 107 hours |

These are counted from the schedule, not run. The wires are taken as prepared, so a closed tie is not seen.
