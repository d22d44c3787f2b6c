# A host that was given up brought an order back, but not into the record

**Found** by a tester on real processes. Every disk but one was restored to before a pause, and that host was given up. When it returned, all 12 devices paused again. The record still had the pause as ended by the restore, so the audit judged the zone as if it had no order.

**Cause.** The recorder asks each host for orders that the record lacks, and took any order that had ever been in the record for known.

**Fix.** An order that only a restore has ended is noted again if a host still holds it.

**Test.** `test_an_undone_order_is_back_in_the_record_with_a_host_that_was_given_up` in `tests/endless/test_backups.py`.
