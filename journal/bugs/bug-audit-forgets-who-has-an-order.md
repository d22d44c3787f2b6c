# A rolling audit forgot who had an order

**Found** by a tester. Once the device by which an order had come was retired, a pause was "late", and a resumed zone was "paused".

**Cause.** Each period played all earlier orders again from the start of its lead-in.

**Fix.** The ticks at which each device may, and must, have had each order are part of the memory. They are recalled before the lead-in, since groups and sums depend on them there.
An earlier order with no memory, as after an upgrade or a new edition, counts as delivered.

**Test.** `tests/orders/test_rolling_orders.py`.
