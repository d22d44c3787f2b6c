# Nothing outside a disk showed which orders it had held

**Found by** the outside check of 0a5b6a60, L1 to L4 of its inventory. On an old disk, a controller went without its band, its higher reserve, or a pause that its curve did not yet show. A box left a pause after 25 s, though it had heard only neighbors that missed it.

**Cause.** The only signs were a missing curve for a pause, and a curve one tick slower for any reserve.

**Fix.** One 15-bit mark (`orders/marks.py`) replaces those signs and a box's two noted fields. It holds the reserve to 1% and the band to 0.002 pu, both rounded to the strict side, or else a hash of an idle controller's orders. A simulated inverter keeps the mark of its last command. A box keeps it in its witnessed record.
If the disk gives the same mark, the controller goes on at once, even in an island. Otherwise it keeps to the mark until it has caught up: from [the hosts](../decisions/hosts-fetch-orders.md), or on a box once no neighbor has other orders and those that agree outnumber the silent (`facts/neighbor_poll.py`). All three timers are gone.

| option | why not |
|---|---|
| wait for a quorum at every start | an island would not droop after a restart |
| a new field in the measurement | a new wire format, so no upgrade of one machine at a time |
| spare bits of `position` | seven readers compare it whole |
| a hash alone | the controller would have to wait, where it can droop inside a band and a reserve |
| whole orders in a box's record | its note has 700 bytes, and 400 orders may bind it |

So commands carry it in the two bytes that only regulators use. Curves' digests are odd, so an inverter shows it as an even one, from a grant until the first command.

**Left open.** A lost order goes unseen until the fetch if it changes neither figure by a step, or in 1 of 6,911 cases for a second pause.

**Cost.** A box asks its neighbors at each start, and notes each change of band. With too many of them silent, a box on a lost disk stays neutral after a resume.

**Tests.** Four expected failures in `tests/orders/test_missed_orders.py` and `test_ordered_runs.py` now pass; `tests/orders/test_boxes.py`.
