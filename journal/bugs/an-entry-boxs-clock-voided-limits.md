# An entry box's clock voided limits

**Found by** outside testing: `mesh/entry-box-clock-voids-limits`.

**How it showed.** Through a box that was an hour ahead, a resume erased another limit, and a later limit with `--in` bound at once. Through one that was behind, every limit was refused.

**Cause.** The end was dated by that one clock. Its date made other limits lapse, and new limits were dated after it.

**Fix.** The end of a limit goes by the earlier of the operator's clock and the zone's. If one box says that the zone is behind, the others are asked. A limit follows a date far ahead by a shift, and keeps its own times.

**Test.** `orders/test_order_times.py`.
