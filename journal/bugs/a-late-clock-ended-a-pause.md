# A clock that was set late ended a pause, and no clock revived one

**Found by** a tester, on real boxes. One whose clock stepped from 1970 to 8 hours ahead ended a timed pause against four right neighbors. After a power cut that left no clocks, a pause that had run out began again.

**Cause.** A clock that had been plainly wrong was believed alone at its next step. And only a clock said that an order was over.

**Fix.** Such a step calls for a new [vote](wrong-clocks-ended-orders.md). A box also notes on its disk which orders it has seen run out, and goes by that while its clock is from before them.

**Cost.** One write for each timed order that runs out.

**Tests.** `test_a_clock_that_is_set_late_and_wrong_is_outvoted_too`, and the next.
