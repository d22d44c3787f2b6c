# A band that nobody had heard hid a zone's swings

**Found** by a tester. One silent device got a band every 30 s, six swung by 0.8 of ratio, and fallback was kept.

**Cause.** Each beginning and end of a band restarted the 20 s of its whole zone.

**Fix.** The audit follows who can have an order: the controller that it was given to, and those that the radio has joined to one. Only they are excused.

**Test.** `tests/audit/test_reach_of_orders.py`.
