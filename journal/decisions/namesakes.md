# Two orders with one subject are both kept

**Problem.** An order's subject is its id mixed with a hash, so its signer chooses it. Of two facts with one subject the greater won. A machine refused such a namesake only if it held the first order. One that had yet to hear of a pause took either of these, and gossip then lifted the pause everywhere:

- a band, or a band's end, with the pause's subject;
- a pause with the same id, dated ahead and a tick long. Its end is later, so it won. But an order lasts no more than its length, for the sake of clocks that were never set.

| option | verdict |
|---|---|
| Rank a pause above other kinds | A key that may pause could then displace a limit. |
| Rank by length, or by date | Either has a crafted order that wins and binds for less: one long past, or one far ahead. No total order will do. |
| Let a personal key's order last until its date plus its length | On boxes whose clocks were never set, an honest timed pause would last for decades. |
| Derive the id from the name | 32 bits can be searched in minutes, and ids may be given as numbers. |
| A longer key on disks and in the store's letters | Every stored row would move, and hosts of two releases could not compare buckets. |
| **A partial order** | Taken. |

Those were rejected by reading.

**The rule** is in `orders/namesakes.py`. An order replaces another only if it has the same zone, subject, kind and terms, is the greater, and is no shorter in whole seconds. An end, or an order with no end, replaces all timed ones. Whoever may give a limit may supersede any other, so limits go by their terms alone.

**Storage.** The first order keeps its row and its key in the store. A namesake gets a row of kind 255, whose number only that disk knows. So without namesakes no byte changes on a disk or on the wire, and nothing migrates. A box's disk now also keeps two zones' orders that share a subject.

**Cost.** A machine of an earlier release keeps only the greater of two namesakes. Its digests then differ from its neighbors' until the order ends or it is upgraded. That takes a crafted order, or two givers who sign one timed id at once with lengths that round to different seconds.
The desk still refuses a personal key's namesake of an order that it holds, for the sake of such machines.

With 3,000 timed orders in one zone, and without the check of signatures, on one busy core (best of five):

| ms | before | as first written | now |
|---|---|---|---|
| a controller is offered all | 29 | 54 | 37 |
| a store files them | 41 | 75 | 74 |
| a store reads them from its disk | 58 | 71 | 71 |

**Wrong turn.** `status` lost the author of every timed order, since it asked for the slot of an unsigned fact, which cannot be read. Only a test of an upgrade noticed.

**Left.** `orders` lists only the later of two timed namesakes with the same terms. One `resume` ends both.

**Tests.** `tests/orders/test_namesakes.py` holds a box's holder and a host's store to a model, in any order of delivery and through restarts and a handover. Seeds 1,000 to 5,999 passed too.
