# Boxes missed a pause where no radio crossed a tie

**Found by** a tester, on real boxes of a pilot that was only partly built. Every command exited with 0.

| how it showed | cause | fix |
|---|---|---|
| The first box of a zone, on a section that had been transferred, missed its feeder's pause | `install` asked only the box's own zone for the switches' states | It asks the boxes of every zone on the box's map |
| The first box of a paused zone was probed and commanded | Only boxes that had been switched into the zone held the pause, and neither `install` nor `orders` asked them | Both ask them too |
| A box that was switched onto a paused feeder went on commanding | It could learn the new zone's orders only by radio | `switch` hands them over, or names the box and exits with 3 |
| A box with no neighbor was down during `switch`, and missed later pauses | `switch` counted only disks | It names a silent box that no radio reaches, as an order does, and exits with 3 |

A moved box could instead stay neutral until it hears its new zone. With no radio across the tie, it would then give no help for as long as the transfer lasts.

**Left open.** A box commands for the second between its move and the arrival of the orders. If a switch's own radio reports the move, nobody hands them over.

**Test.** `tests/office/test_briefed_switches.py`.
