# A record missed the orders that were given while it was not written

**Found** by a tester. A record that went on from its backup called a zone broken for working under a pause that had been resumed since, and one for idling under a later pause.

**Cause.** Only the command that gave an order told the record. What it told a disk that was then lost, or could not tell a grid process that was down, never came again.

**Fix.** At each start but the first, the recorder asks the hosts of its zones for their signed orders, and notes those that it lacks, and the signed ends and sweeps of those that it has (`missed_orders.py`). That a host lacks an order proves nothing, so a lost order is still a breach. Calling durability unproven after a backup was weighed, and dropped: it would last for good. The cost is one request for each zone and host at a start. A first version used the operator's token, which on separate machines only grid process 0 has. Asking now counts as reading, so its own credential does. A tester found that the folder's copy of that can be void after a rotation, so the grid process hands over the one in use. An order of the very first second was noted twice, and so outlasted a restore: the record is now read again before anything is added.

**Test.** `endless/test_backups.py::test_a_record_learns_of_the_orders_and_resumes_since_its_backup`, and `test_an_order_that_a_host_has_lost_stays_in_the_record`.
