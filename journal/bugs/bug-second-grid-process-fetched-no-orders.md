# A second grid process could not fetch the orders that its record lacked

**Found** by a tester, who gave grid process 1 just the manual's files and renamed its paused zone. It logged `orders_not_fetched`, and the audit called the paused bus late.

**Cause.** It read `zones.json`, which only grid process 0 gets.

**Fix.** It works the zones out from its record's scenario and `placement.json`.

**Not built.** The same asking, kept up, would also find an order that is posted straight to a host. It would cost each host a call for each zone every few seconds, and could note an order before its giver does, with another time.

**Test.** `endless/test_backups.py`, now without that file.
