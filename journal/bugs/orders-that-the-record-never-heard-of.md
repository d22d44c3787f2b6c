# Orders that the record never heard of

Three gaps, each with at most one fault.

**An order that was posted to a host directly** was not judged until the grid process started again.

| option | verdict |
|---|---|
| Ask each host about each zone every few seconds | 5,600 calls a turn at 105,000 devices, each with a list of devices |
| Compare digests of the books | Every order by command changes one, and finding out why reads the record's tables |
| **Ask one host a second what its book has lately filed** | Taken. Books hold a whole cell's orders, so any host will do. Only an order that the record's events lack leads to more questions |

The record then gets two events, as from a command. The first has the order's own date, up to 30 s back, since the zone has obeyed it while the news was on its way.

**A scenario's order that fell due while grid process 0 was down** was "not obeyed" in the record of another machine. That machine now asks grid process 0 for its clock a second after each such order, and notes an absence until the answer is past the order's time.
Taking any order that no host has for ungiven would need no question, but would excuse hosts that lose one. The beat between grid processes does not leave a cell.

**A resume named only three controllers,** so the others' own word that they were paused held for a crossing more. It now names all that had it when it was acknowledged. Other orders still name three: they are far more, and a controller gains nothing by denying one.

**Tests.** `tests/orders/test_recorded_ends.py`, `tests/orders/test_posted_directly.py` and `tests/endless/test_ungiven_orders.py`, which were expected failures.
