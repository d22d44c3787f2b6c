# One end of a limit, dated far ahead, voided a zone's limits

**Found by** a tester, through `POST /v1/orders`, with a key for `limit` and `resume`.

**How it showed.** The running limit was gone, and with a date past 2038 no later one could be given.

**Cause.** A limit's end shows that a time has come, and so voids limits that had lapsed by then. Machines checked the date and the shift of a limit, but let any end pass, so that a bad order can always be ended.

**Fix.** An end that shows a later time than the limit which the machine holds is checked as a limit is.

**Test.** `tests/orders/test_dated_ends.py`.
