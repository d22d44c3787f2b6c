# A witness's twin beside an empty disk lost a cut

## How it showed
A witness ran on in an island while it was replaced. A cut was stored on the replacement and on a second witness. The replacement went down, the second witness and the owner lost their disks,
and the twin came back. The owner started without its cut: of five boxes, and of four with one left out. With an old disk in the twin's place, it waits.

## Cause
The twin called itself caught up. It had asked its neighbors whether it was replaced, but those that knew had the empty disks. With four witnesses there is no roll, and under a seal the only other holder of the roll was empty.

## Fix
In those two cases, a start that hears an empty disk takes no witness's word for having caught up, so one of them may be old. A roll would not do for four witnesses: all three others would have to hold it, so one dead box would stop every restart.

It costs a wait for the box that is down, if another box's disk is replaced while this one restarts. The others, which have then lost two witnesses at once, already waited there.

Test: `test_nor_beside_a_holder_on_an_empty_disk` in `tests/durable/test_replaced_boxes.py`.
