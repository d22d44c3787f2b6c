# A key that may only set a band lifted a crew's pause

**Found by** a tester, through `POST /v1/orders`, in two ways.

**How it showed.** An order's subject is its id mixed with a hash of its zone and terms. So whoever signs an order can choose the id that gives it a pause's subject, and the later one then takes its place.

1. A machine refuses that as a namesake, but it looked only among the orders of the `zone` that the request named. Under another zone's number, a band replaced the pause on all controllers.
2. A controller kept its facts by their subjects alone. A key for the next feeder lifted the pause on those that follow both zones.

**Fix.** A request may carry only orders for its `zone`. An order's key now has its zone, as it already had in a cell's store.

A box's disk still has one row for a subject, so that no stored row had to move. A box that holds two such namesakes finds only one after a restart. Its mark then shows the lack, as on an old disk, and it asks its neighbors.

**Test.** `tests/orders/test_namesakes.py`.
