# Under `ratio`, totals are wrong on a jammed channel

**Found by** a comparison on the IEEE 123, and listed as a known issue whose cause was not traced.

**Cause.** The cloud has no part in it. The rule sends a frame on each link, and with 380 devices that needs 12 times the airtime of `fsk150`.
In steady weather, 2 of 3 seeds broke "total stays wrong" within 70 s on that channel, and none of them with no shared channel. The totals were up to 4% too high or too low.
By the rule's arithmetic, a total is off by the gifts that one end has counted and the other has yet to hear of. We did not measure those separately.

**Still open.** The rule is there for comparison, and would need to broadcast, as `corridor` does.

**Test.** `radio/test_totals_in_a_jam.py`, an expected failure.
