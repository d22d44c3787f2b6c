# A host that hung held up every round of an order

**Found** with mock hosts: with 7 of 20 hung, a pause took over 16 s, and with 450 of 1,000 over 35 s.

**Cause.** Each of four rounds waited up to 3.9 s for them again, 96 at a time.

**Fix.** Unless the order cannot go on without it, a host is spared for twice the time that it was waited for in vain. It gets the order from the other stores. All of a cell's hosts are called together.

**Cost.** A host that hung only once may be named under "No answer" though it is back.

**Test.** `test_a_host_that_hangs_is_waited_for_in_only_one_round` in `tests/orders/test_focus.py`.
