# A box's wrong clock ended a pause early, or revived one

**Found by** the outside check of 0a5b6a60, L6 of its inventory and a lead. A box that restarted with its clock ahead dropped a timed pause.

**Cause.** It read only its own wall clock, when it learned of the order or restarted.

**Fix.** It then also asks its neighbors' clocks, and counts down from the middle one of at least three. Clocks from before the order was given do not count, and of two the one that lasts longer wins. Until they answer, a box whose [mark](order-marks.md) says that it was paused stays neutral. A switch's version now uses the present wall clock, and not that of the start.

**Not chosen.** Saving the time left: a box that was down for a day would serve the rest of a pause that had long ended, and its disk may be lost.

**Cost.** Each timed order costs a box a question and its neighbors' answers. A box whose clock is past a new order's end takes it a second or two late.

**Tests.** `tests/orders/test_boxes.py`.
