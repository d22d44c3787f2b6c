# A missed leap put off a limit that was given after it

**Found** by a tester, on ten real hosts in two cells. It was never released.

**How it showed.** One host was cut off from its grid process while that leapt by 35 s. A limit was then given with `--in 50s`. It began after 50 s on the other hosts, and after 85 s on that one. `fairvolt orders` showed the later start.

**Cause.** A host that has had no ticks dates a leap as late as it can, unless another host has stated it more exactly. But hosts stated a leap only for the zones that had a timed order just then, and this zone had none yet.

**Fix.** A host states each leap once, for all zones. That also covers an order that is signed before a leap and arrives after it, and it takes one statement for each host in place of one for each host and zone.
An order that ran out before a leap does not come back, since its end and the clock move alike.

**Test.** `tests/orders/test_skipped_time.py`.
