# Machines took any signed order

**Found by** outside testing, in `posted-order-out-of-range-crashes-hosts`, `pause-key-ends-timed-pause`, `second-giver-becomes-author` and `ten-year-control-breaks-later-limits`.

**How it showed.** A reserve with a band's terms crashed its hosts at every start. A key that may only pause ended another's pause. A slow clock made the second giver the author. A control of ten years overflowed into its date.

**Cause.** Only the command line checked an order.

**Fix.** `control/orders/bounds.py` is asked when signing and at the desk, and `host/order_checks.py` compares an order with its namesake. A stored order with unsound terms binds nobody. See `decisions/one-check-of-orders.md`.

**Test.** `tests/orders/test_order_checks.py`.
