# A replaced or delayed schedule left no limit, and was answered with started

**Found by** outside testing, `gateways/replaced-schedule-leaves-no-limit` and `gateways/schedule-stays-late-after-grid-restart`.

**How it showed.** A cancelled control began while its successors were being given, and voided the new limit. After the grid process had been down for 20 s, a limit began 24 s late.

**Cause.** The gateway gave all twelve successors before any end, trusted an old acknowledgment, and gave a late order's replacement the same name.

**Fix.** It does what is due soonest first and then looks again. A name is never one that the zone holds. It looks whenever the zone's figures show another limit or a return, and says started only after a look has shown the limit in force.

**Test.** `gateway/test_following.py`: the histories, and the two tests named for these cases.
