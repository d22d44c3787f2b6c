# A crafted order displaced a pause through a machine that had yet to hear of it

**Found by** a review of [the check of orders](../decisions/one-check-of-orders.md), and of [the fix for other zones](a-namesake-from-another-zone.md).

**How it showed.** A key that may only set a band, or may pause but not resume, lifted a crew's pause on every controller.

**Cause.** Only the desk told namesakes apart, by the orders that its machine held. The merge took the greater.

**Fix.** The merge itself [keeps both](../decisions/namesakes.md), on controllers, on disks and in a cell's store.

**Test.** `tests/orders/test_namesakes.py`.
