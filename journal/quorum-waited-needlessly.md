# The orders' quorum was not asked, or waited in vain

**Found by** a tester, on real hosts, just after [hosts began to fetch orders](hosts-fetch-orders.md).

| how it showed | cause | fix |
|---|---|---|
| A section that was switched into a paused zone stayed driven, where no radio brought the pause | only a controller with orders in force noticed a move | every move asks |
| The far end of a paused, dead feeder stayed paused on its new feeder, at 1.077 pu | a host whose controllers of a zone were all dark did not answer | it answers with what they held |
| After a grid process lost its data, with 2 of 7 hosts dead, nobody controlled | every missing curve was taken for a pause | only a controller whose own disk was empty too takes it so |

**Cost.** If a host and a grid process both go back to old data, that host may command until its first fetch is answered.

**Tests.** The last three of `tests/orders/test_catching_up.py`.
