# An order that a slow start gave late was called disobeyed

**Found** by running the tests of real processes with 28 workers on 16 cores, beside other work. It is open.

**How it showed.** Both cases of `test_a_real_grid_process_0_is_killed_before_an_order_and_gives_it_late` failed with "order not obeyed". They had passed in every run on 32 cores.

**Cause.** The scenario's operator runs in the grid process's recorder, which starts after the first tick. That took 4.8 and 6.4 s here. The audit counts the operator as back from the first tick, and allows 5 s.

**What was done.** The test checks a deadline, so it is now marked `real_time`, and runs on quiet cores with the same assertions.

**The mend, not yet made.** The operator's absence should end when the recorder says that it is ready, both in the shared record and in what `OperatorWatch` asks of process 0.
