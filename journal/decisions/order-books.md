# Every host keeps a book of its cell's orders

On hosts, [the store](store.md) has replaced this, and its model.

**Problem.** Only a zone's own controllers kept its orders. A zone on one host was acknowledged on one disk, and lost its pause with it. The same happened when that host was drained and died as the handover began. Such zones are ordinary: the IEEE 123 with zones by section has 4 among 11.

| option | verdict |
|---|---|
| Never let answers of "no order" clear an inverter's mark | The order is still lost, `resume` finds nothing, and the device idles for good |
| Ask a drained host until the handover ends | Mends one of the two cases, and waits for a host that may never return |
| Copies on the backup hosts of the zone's hosts, as for records | A backup on a new disk does not know which zones to ask for, and a handover changes the ring |
| Three keepers chosen by the zone's number | A start would ask 3 hosts and not 16. But it is a new quorum, orders of 0.3.0 are elsewhere, and two dead hosts would deny a crew its pause |
| **All hosts of the cell** | Taken. No quorum changes: a start already hears all hosts but one, which meets any three |

**How.** The operator tells hosts outside the zone only if the zone lies on fewer than three, so a large zone costs no more calls. The other books catch up by comparing digests, one host each second, with no state that must outlast a lost letter.
A book is small beside what is there: a host stores each order of its zones once for every controller.

**Kept as it was.** The zone's own hosts must still have the order, up to three. Counting any three books would acknowledge a pause while one of a zone's two hosts is dead, but also an order with `--via` that the radio has carried nowhere. And the sweep relies on the zone's hosts having seen every acknowledged order.

**The model.** `benchmarks/models/order_quorum.m`, checked before the code was written.

| hosts, homes, disks needed | result |
|---|---|
| 4, 1, 1, as in 0.3.0 | the order is missed |
| 3, 4 or 5 hosts with 1 home, and 5 with 2 or 4; 3 disks | holds (98,993 states at most) |
| 5, 1, 3, with no need to hear a home | holds, so that need stays only for orders of 0.3.0: 4, 2, 1 fails without it |

**Wrong turns.**
- One holder for a host's whole book. Keys are hashes of 32 bits, and a week of orders each 5 minutes to 170 zones would collide a dozen times. Each zone has its own.
- At first a scripted crash of all of a host's controllers left its book whole and answering. Two expected failures then passed, for no real reason. The book now shares their fate.
- A host whose book has an order may have controllers that lack it. So a question is compared with the controllers alone to decide whether they must fetch.

**Cost.** In a cluster of three hosts with one dead, a small zone's order is in force but not acknowledged, as a change of a record is not.

**Left open.** Boxes have no books, so a zone of two boxes has two disks. Nor are switch states in the books: they are not signed, so a stolen host could plant one in every book.

**Tests.** `tests/orders/test_books.py`.
