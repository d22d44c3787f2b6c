# The orders' quorum was not asked, or waited in vain

**Found by** a tester, on real hosts, just after [hosts began to fetch orders](../decisions/hosts-fetch-orders.md).

| how it showed | cause | fix |
|---|---|---|
| A section that was switched into a paused zone stayed driven, where no radio brought the pause | only a controller with orders in force noticed a move | every move asks |
| The far end of a paused, dead feeder stayed paused on its new feeder, at 1.077 pu | a host whose controllers of a zone were all dark did not answer | it answers with what they held |
| After a grid process lost its data, with 2 of 7 hosts dead, nobody controlled | every missing curve was taken for a pause | unless its disk was empty too, one other host of its zone or most of the others will do |

**Tried.** Not waiting at all on a disk that is not empty. A handover refills a lost disk with records, so a paused inverter got its curve back: `tests/cluster/test_changing.py` showed it. Two wrong guesses at [its next failure](handover-hid-a-pause.md) stay, as they are stricter: it takes most hosts and not half, and a controller that first saw no epoch looks again at its grant.

**Left open.** Most hosts may all lack the pause, which then lapses until one that has it answers. With most hosts given up, a host waits if no other of its zone is left.

**Tests.** The last three of `tests/orders/test_catching_up.py`.
