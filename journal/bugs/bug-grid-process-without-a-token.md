# Grid process 0 stopped every second if its token was missing

**Found** by while testing the fetch of missed orders. With `token` missing or damaged, the recorder died with a traceback, and the grid process ended after ten ticks, at every start.

**Cause.** The recorder also plays the scenario's operator, and did not expect that to fail.

**Fix.** It logs `requests_not_sent` once, records on, and tries the file again each second.

**Test.** `endless/test_backups.py::test_a_record_learns_of_the_orders_and_resumes_since_its_backup`, whose last start has no token.
