# A moved device was called unfair for obeying its former zone's pause

**Found** by a tester. New tables moved a device while its zone was paused. It stayed paused, as it must, and `check` said that fairness was broken.

**Cause.** The audit bound an order to the devices that the new tables put in its zone. The record had nothing of the move.

**Fix.** When a new edition's record takes over the orders of the last, each pause, band and reserve gets `inherited_by`: the devices that have left its zone. The audit addresses the order to them too.
It checks that such a device obeys only if the record shows that it had the order. An order that is given after the grid process has changed editions, and before the device's host has, is not marked.

**Test.** `tests/orders/test_orders_of_a_record.py`.
