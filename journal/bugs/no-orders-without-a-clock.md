# A zone whose grid process was down seemed to have no orders

**Found by** the first run of the independent drill `territory`. The machine stalled for 5 s, and both gateways then answered a latch-off with `SUCCESS`. The pause stayed in force for 18 s, until the next latch-off.

**Cause.** A host with no measurements answers from its store, so that its cell's quorums can count its disk. It tells no time.
`list_orders` described orders only if some host told the time, but called the zone sure as soon as enough stores had answered. So the list was empty and sure.
`fairvolt orders` and the dashboard showed no order, and a gateway found no pause to end.

**Fix.** A zone for which nobody tells the time is unsure. The command exits with 3, and a gateway answers `DOWNSTREAM_FAIL`.
Listing the stores' orders all the same would need a guess at which timed ones still stand.

**Test.** `tests/orders/test_order_list.py`.
