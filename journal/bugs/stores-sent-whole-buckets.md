# With a long history, each order to every zone made commands late

**Found** in a profile of a host with 233,000 orders: 27% of commands were late during a limit.

**Cause.** Hosts file an order at different speeds, so their stores differed for a second. They answered each difference with a whole bucket, a 64th of all history, within the tick.

**Fix.** A large bucket sends what it has taken since the asker's digest, and whole ones are paced. See [the decision](../decisions/orders-at-the-limits.md#the-stores-buckets).

**Test.** The last four of `tests/store/test_replica.py`.
