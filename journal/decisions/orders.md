# Orders to a zone

Nobody could stop one feeder and have it stay stopped. Facts spread a value, but they are acknowledged on one disk, are never deleted, and a controller
with an old disk acts on what it has. Orders needed the opposite of all three.

Figures are from `benchmarks/order_faults.py`: 300 devices on 5 hosts with nearest-neighbor links (a crossing of 6.7 s), a pause and a resume given to one
controller, one host down at the pause, and another's disk old or lost during it.

## Keys and storage

| option | why not, or why |
|---|---|
| a fixed number of slots for each zone | Two operators on two sides of a cut take one slot, and an acknowledged pause is lost. Not built |
| a key for each order; ends are forgotten by each box's clock | A box that was off for longer brings the pause back. Not built |
| **a key for each order, and a signed sweep** | "All before T is void, but for these." It needs no box's clock. 364 pauses and resumes over two years left at most 6 facts on a disk |

The sweep's price is an order that most of the zone has not heard of for a week. Time and length ride in the fact's version, so a signed order is 88 bytes: one letter.

## An old or empty disk

Making every start wait for its neighbors would slow every recovery, and leave a lone controller without droop. A registry change for each device costs
98 messages. But a pause already leaves a sign outside the disk: the inverter has no curve. An agent notes it in its record, where it notes the curve too.
Only a controller with that sign waits.

- Wrong guess: agreement with neighbors on two other hosts is enough. With 25 neighboring controllers wiped together, they bore each other out, and 14 commanded
  for up to 3 s. One in doubt now flips its digest, and such agreement counts only after 5 s without contradiction: none commands.
- Not covered: a band, a reserve, and a simulated inverter that takes no curve. Both cases are strict expected failures.

## What each change gained

| change | before | after |
|---|---|---|
| After a resume that comes by radio, a controller follows plans but claims nothing for a crossing, 5 s at most. The first to resume had claimed a ratio of -1.5 where under 1 would do. (At the same time, orders got more pushes.) | needless curtailment in 3 of 40 runs; in band 3.0 s after the resume, at the median | 0 of 40; 4.1 s |
| A radio that asks about a digest sends its latest order with the question | order not obeyed in 2 of 40; a host that was down is paused after 3.2 s | 0 of 40; 2.1 s |

Those were seeds 1 to 40, the first figure seeds 1 to 20 twice. Fresh seeds, as median and most:

| | seeds 101 to 130 | 201 to 208, `--channel fsk150` (a crossing of 1 s) |
|---|---|---|
| runs with a breach; controllers that commanded after losing a disk | 0; 0 | 0; 0 |
| until all that run are paused, s | 8.5, 22.0 | 1.3, 1.6 |
| until all that came back are, s | 2.4, 9.0 | 2.0, 3.3 |
| in band after the resume, s | 4.1, 11.8 | 1.4, 1.7 |

The 22 s include the 13 s for which the dead host can cut a radio off. By default the commands tell every host directly, and only those that are down depend on the radio.

## The audit

Orders reach it as events, which every audit already reads and a rolling record keeps. The log of requests would have lost a pause that outlasts its period.

## A reused id
An order's fact was named by its id alone, so a reserve that reused a pause's id replaced that pause, if only stale machines had answered first. Waiting for enough
machines to rule that out would hold up a pause while a zone is half down, and letting the earlier order win would lose the later one. Now the kind and the terms are part of the name,
and of two that differ only in their times the one that ends later wins. Neither takes a byte.
