# Through the mesh, a pause waited for its zone's history

**Found by** a tester.

**How it showed.** Through an entry box of another zone, the first box had a pause after 2.9 s with no old orders, 17 s with 100, and 62 s with 400.

**Cause.** The pause was signed only once a box had answered, and each answer brings every order that the box holds.

**Fix.** A pause with no end needs neither a clock nor that list, so the first question brings it. Its acknowledgment still waits for the history, and so do other orders.

**Test.** `tests/orders/test_whole_answers.py`.
