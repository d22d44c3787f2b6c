# A grid process read its whole record of orders at each order

**Found** by outside testing, as a lead.

**Cause.** It did so twice: to note each line only once, and to see whether the hosts' news was noted. For limits, it searched the whole file for each line.

**Fix.** The first compares the last 2 MiB, and the second reads each line once. A command now tells its grid processes together, and waits for a silent one once.

**Test.** `test_noting_an_order_reads_only_the_end_of_the_record` in `tests/orders/test_focus.py`.
