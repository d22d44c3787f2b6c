# A pause that had run out was called "Not yet"

**Found by** a tester, with `pause --for 1s`.

**How it showed.** The command waited 6 s for controllers that would never show the order, and then named them all under "Not yet".

**Cause.** It asked only whether each controller has the order in force, and not whether the order still stands.

**Fix.** An order whose time is over awaits nobody, and the answer says that it has run out.

**Test.** `tests/orders/test_order_times.py`.
