# A replaced box came back beside one bad disk

## How it showed
1. In a pair, a frozen box was replaced, and the replacement acknowledged a cut and went down. The witness came back on an *old* disk, which had the
   thawed box's version. That box wrote 21 times past the cut, with real processes.
2. With four boxes, a witness ran on in an island while it was replaced. The owner lost its disk, and started without its cut on the word of that twin and of a box that had missed it.

## Cause
1. Only an empty disk, or one that lacked the version in force, was taken to have forgotten.
2. A running twin has no doubt, so it called itself caught up. The owner's start did make it ask its own witnesses, but the owner had believed its first answer.

## Fix
1. After a freeze of over 10 s, a single witness counts only if it has not restarted. Otherwise the box waits for a restart by hand.
2. A witness answers a new start's claim as unproven, until a majority of its own neighbors has known of no later epoch. Where all neighbors answer, that costs nothing.

Three more followed from those.

3. A shorter freeze still lost the cut. A box with a single neighbor now acknowledges nothing for 10 s after a restart, so no change fits inside such a freeze.
   I first made both 8 s, and a stall of 8 s then called for an operator (seed 1100588).
4. The twin of a witness, beside a box that had missed both its replacement and the cut, still made a majority. The owner had known of the replacement, but told nobody.
   Now a new start counts only once the other witnesses hold a new roll (`roll_call.py`), and a witness with an earlier roll counts as an old disk.
   That costs one more round when a witness starts, with an odd number of neighbors.
5. An engaged twin in a pair ran on in an island, and then wrote past the cut beside an old disk. It had seen its replacement's commands on the inverter. That now counts as a long freeze.
6. The 10 s counted from the start of the process, so a replacement that had waited that long for its neighbor acknowledged at once. They now count from its epoch.
7. A twin that had lost both its radio and its inverter, as by one cable, saw nothing, and wrote past the cut beside an old disk.
   A box now calls its single neighbor every 1.5 s. If that one restarts after over 10 s without an answer, an engaged box takes that as a long freeze.
   A box that has commanded throughout need not, since no replacement acknowledges a change under its command. One that watches now notices a replacement's commands too.

   The cost is a restart by hand after that neighbor's plain reboot, if the box's command lapsed meanwhile. The calls starved the copies at 40% loss (seed 2000164), until the radio's budget charged them for one link.
8. A twin that was cut off during its probe did not count as engaged. The old disk stored its outcome, and it wrote past the cut. An `engage` that was asked for now counts.

The wait of 7 cannot end by itself. A replacement can acknowledge a retirement without one write, so a box that watches its inverter throughout sees the same
as beside a plain reboot; a test runs both histories. The restart is the operator's word that no box has replaced it. The wait is a strict expected failure.

The same wait needs no long silence if that neighbor comes back on an empty disk while the box begins to command anew: any lapse may hide a replacement's command. Random faults on a line of real agents met it once, just as a second probe ended. It is an expected failure too.

Tests: `tests/durable/test_replaced_boxes.py`.

## What is left, and why no design mends it
In a pair, box 0 watches, and hears nothing from 1 for a while. Then 1 starts, on an old or empty disk.

| harmless | a cut is lost |
|---|---|
| 1 was down. Its disk is its own, or was replaced. | 0 was cut off and replaced. The replacement stored a cut on 1, and went down for good. 1's disk was put back, or replaced. |

The cut is then on no disk that is up. A test runs both histories, and finds the same state in 0, the same disk in 1, and an inverter that nobody has written to.
From there on they are one history, so waiting tells nothing, and neither does the inverter of a box that only watches. The same holds if 0 was switched off and boots, engaged or not.

| design | |
|---|---|
| 0 waits for an operator there too | Every plain reboot of a box would stop a single neighbor that watches, and so itself, for good. A restart of 0 must then go on, or no pair would outlast a power cut; so the loss remains for a twin that boots. |
| 0 waits only if 1's disk is empty | Built, and it closed that half for a twin that runs on. But no disk is replaced in 10 s, so every new disk then stopped the boxes that watch beside it. Their word no longer counted, so the box with the new disk could not start either: in `test_the_end_of_a_line_does_not_take_its_record_from_a_replaced_neighbor`, all three boxes waited for an operator. And the restart that they ask for is the twin that boots. Taken out again. |
| A box with one neighbor takes no change | No pair, and no end of a line, could be cut or retired. |
| The replacement waits until the earlier box is known to be off | A dead box cannot say so, and on a copied disk a replacement looks like a restart. |

Both of the record's disks are behind here, which is one more than two copies can outlast. A second neighbor mends it. It is a strict expected failure.

Two more places for a trace were weighed later, by argument only.

| place | |
|---|---|
| The operator's folder, as a `seen_version` for each box | It would refuse only that operator's next change. `status` would still show the old rating, an engaged twin that boots would still drive by it, and that twin takes the replacement's very epoch, so its versions need not be lower. |
| The single neighbor's own neighbors | A pair has none, so the loss stays. At the end of a line it is a third copy, and a change there would then need three boxes up in place of two. Not built. |
