# Controllers share what they hold

**Problem.** Each controller of a host had its own copy of its zone's facts, and the backlog handed out 450 copies a tick. So work was controllers times facts. 28 spent orders held up a limit for 50 s, and a day of waiting limits made a restart take 45 s. Each limit also had each controller sort all that it held: 4 s with 3,000 spent orders.

| option | verdict |
|---|---|
| Rank spent orders last, and drop void ones from the backlog | Not built. The backlog would need a clock, and 3,000 orders would still take 7,500 controllers over an hour |
| Hand out only what binds | Not built. Digests on the radio must cover the same facts on every host and box |
| **One immutable `Holding` for all that hold the same** | Taken |

An `Offer` of any number of facts is worked out once for each holding, and a controller then only changes a reference. Holdings are found again by a hash of 128 bits, so controllers that learn in different orders share again.
A controller waits in the backlog once, and takes all that has come for it. Limits and sweeps are kept apart in `Voiding`, for the store too. A host looks at an order that has run out only once, until a leap is reported. A timetable is read again only when one of its limits begins or lapses.

**A slip.** Checkpoints pickle a node, and weak dictionaries do not pickle. They are kept whole, since the backlog's pace depends on what has been worked out.

**Relays.** With 1,000 zones of three devices, each controller relays for many. A limit to every zone then took 9.3 million calls, with the command's own. Comparing limits only within a zone, and skipping empty columns of digests, left 5.7 million.

**Left.** A new holding copies its dictionaries, once for each zone. A sweep goes through the zone's orders once. A box reviews all its orders at each change, since its mark covers those that have run out.

**Test.** `tests/orders/test_spent_orders.py` counts calls with 10 and with 3,000 spent orders.
