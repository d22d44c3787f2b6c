# A reordered datagram was a breach of durability

**How it showed.** A test of the hosts restarted them while 30% of datagrams came 120 ms late. The audit said "no charge estimate" six times in 21 restarts.

**Cause.** The grid process recorded the report that arrived last, and the newest command. So a controller's first command stood beside the report from the tick before, when it still waited and had no estimate.

**Fix.** Of one tick's reports, the record takes the one whose command cites the newest measurement. Messages are still counted from all. It costs a grid process 0.7 ms a tick for 11,400 devices.

**Not taken.** To let the audit pass one such tick, which would also pass a controller that really starts blind. To remember the newest across ticks: a waiting controller's report cites nothing, and would never show.

**Test.** `tests/cluster/test_reordered_answers.py`.
