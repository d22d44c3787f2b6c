# A cluster that was stopped for good left its last minutes out of the accounts

**Found** by a review of the 5 s that `grid` gives its audit at SIGTERM. At 40 regions that was too little for a minute of ticks.

**Cause.** Only the next start booked the rest, and a longer wait at the stop would leave the fleet without commands during a restart.

**Fix.** `fairvolt check` books the ticks of each grid process that has stopped. It does so only as the owner of the record, since files of another user would be in the way of a later start.

**Test.** `endless/test_backups.py::test_check_books_what_a_stopped_grid_process_had_no_time_for`.
