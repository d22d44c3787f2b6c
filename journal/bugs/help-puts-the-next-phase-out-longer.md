# Help for a hopeless bus puts the next phase out for longer

**Found by** the audit, once it [judged added time out of band everywhere](../decisions/what-the-audit-no-longer-allows.md). It is open. Control did not change.

**How it showed.** In 27 cases of `tests/control/test_next_phase.py`, help on one phase of a shop takes the next phase just under the band. That adds 11 to 66% to the time out of band, where the promise allows 10%.

**Tried.** The battery gave a fixed share of what the ratio asks, in 14 steps from 0 to 1, on four streets. None of the 56 runs kept every promise.

| street | `not at limit` up to a share of | `more time out of band` from |
|---|---|---|
| a shop of 104 kW | 0.2 | 0.2 |
| 80 kW | 0.6 | 0.7 |
| 60 kW | 0.9 | 1 |
| 60 kW, with a dark roof | 0.5 | 0.6 |

So no change to control alone is likely to mend it. Promise 2 excuses a device only once the next phase is out of band, which is when this promise begins to count. The 10% are of the whole feeder's time out of band, which no device knows.
A mend must excuse holding back sooner, and then costs help on large feeders, where one more customer is far under 10%.

**Tests.** For some hours the whole file allowed 70%. Each case is now held against the 10% again. Those that miss it are strict expected failures, and over 70% is a plain failure.
