# An order that a slow start gave late was called disobeyed

**Found** by running the tests of real processes with 28 workers on 16 cores, beside other work.

**How it showed.** Both cases of `test_a_real_grid_process_0_is_killed_before_an_order_and_gives_it_late` failed with "order not obeyed". They had passed in every run on 32 cores.

**Cause.** The scenario's operator runs in the grid process's recorder, which a restart does not wait for. That took 4.8 and 6.4 s here. The audit counted the operator as back from the first tick, and allows 5 s.

**Fix.** The operator's absence ends when it has begun. The recorder notes the ticks that went by until then, also where there is only one grid process.
Until its recorder is ready, process 0 says so to the others, which note its absence in records of their own.

**Tests.** `test_the_operator_is_absent_until_its_recorder_is_ready`, and `test_another_process_takes_the_operator_for_absent_while_it_starts`.

## The absence was an allowance, and is gone

**Found** by a second reading. The span was bounded and came from the recorder's own clock, but it excused a fault of the product: a hung recorder held the scenario's pause back for any time, and the audit said nothing.

**Fix.** A restarted grid process 0 gives the scenario's orders from a thread of its own (`stand_in.py`), until the recorder says that it plays the operator. An order that both give is one order. To give them there for good would put their polling on the tick's interpreter.

**Test.** `test_a_restarted_grid_process_0_gives_an_order_while_its_recorder_still_loads` freezes the recorder as it starts. It passed 20 of 20 runs on busy cores, and replaces the two tests above.
