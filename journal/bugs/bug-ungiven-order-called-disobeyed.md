# An order that nobody could give was called disobeyed

**Found** by a review. With grid process 0 down, a scenario's pause was "order not obeyed" in the zone of another grid process.

**Cause.** Grid process 0 gives all of a scenario's orders. The audit took each for given at its time.

**Fix.** At each start, grid process 0 notes in `run.json` which ticks its record lacks. In those, and after its last tick, an order or a resume is like one by hand that got no answer: devices may have it, and need not. It binds 3 s after that process is back. No controller's word goes into that time.

**Not chosen.** To move the order to the restart is wrong if it was given just before a kill, whose last 10 s the record lacks. To bind only acknowledged orders would excuse hosts that take none.

**Left.** A record on another machine does not know of grid process 0.

**Tests.** `endless/test_ungiven_orders.py`, with the true breach beside it, and an expected failure for what is left.
