# A box's mark took one reserve order in 31 for another

**Found by** outside testing (K17 and K22 in the inventory).

**How it showed.** An old disk that lacked only a renewal passed for current in 1 case of 31. A moved box that had lost its disk took later orders of its former zone as often, and all of them if it had kept over three.

**Cause.** The mark had 15 bits, of which the restraints left 31 values for the check. That width came from the register of a simulated inverter. A box keeps its mark in its record, where any number fits.

**Fix.** The check of reserve orders and bands has 31 × 2^27 values, and such marks are negative. A positive one is of an earlier release, and is compared by the remainder, so an upgrade puts no box in doubt. With the wide check a moved box may guess among 32 sets of orders, and not 4.

**Left open.** A moved box that had kept over 31 reserve orders and bands still takes all of its former zone's. An old disk that lacks a resume stays paused while it hears nobody, which is the safe side.

**Tests.** `orders/test_marks.py`, and `test_no_renewal_of_a_reserve_has_the_mark_of_the_first`, which was an expected failure.
