# An order to a zone of one or two boxes was on those disks alone

**Found by** reading (K16 in the inventory).

**How it showed.** A limit was given to a lone box during a radio outage, and acknowledged. The box then lost its disk, and the limit with it.

**Cause.** A box's neighbors in other zones relay its zone and keep its facts, but only the radio brought them an order, and nobody counted them.

**Fix.** For such a zone the command asks for `relays`. Those take the order as the zone's boxes do, and the acknowledgment waits until three disks have it, or all that answer. They never stand in for a box of the zone.

On real processes, `orders` then said "No order is in force" for 3 s after the lone box's disk was erased, until the radio had brought the orders back. So it asks those neighbors too. They only add to what the zone's own boxes show.

Through an entry box, a round ends once the zone's boxes have answered, so it may count fewer neighbors: 2 disks in place of 5, in both of two runs.

**Not chosen.** Waiting for silent neighbors would refuse a pause that is in force, and an earlier release could never confirm it. The answer counts the disks instead.

**Test.** `orders/test_small_zones.py`.
