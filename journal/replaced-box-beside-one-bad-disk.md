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

Tests: `tests/durable/test_replaced_boxes.py`.

## What is left
Each is a strict expected failure there. In each, the boxes that are up hold and hear just what they would after a harmless fault.

| loses a cut | looks like | price of waiting |
|---|---|---|
| in a pair, a shorter freeze and an old disk | a stall while the neighbor restarts | an operator after each such stall. The 10 s are a choice: the replacement must start, make a change and go down within them. |
| in a pair, a twin that runs on, and an old or empty disk | a restart of the neighbor, or its new disk | no disk of a pair could be replaced; a restart of the other box learns nothing more |
| of four, a witness's twin and a box that missed both its replacement and the cut | an empty disk with one box dead | that start would wait for the dead box, as would one of six with two dead |

A late release that reaches a retired twin in an island has an expected failure there too. The twin cannot tell it from a new one,
and to ignore that would leave an operator unable to stop an island.
