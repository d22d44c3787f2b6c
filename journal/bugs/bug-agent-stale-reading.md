# A zone answered a silent inverter's last reading for as long as `revert_s`

**Found** as a lead, while [its summary](bug-agent-overdue-reading.md) was mended. Three real agents then showed it. One had `revert_s` at 120, and its inverter fell silent at over 1.05 pu as the street sank to 0.96.

| kvar of a neighbor | after 20 s | 24 s | 28 s |
|---|---|---|---|
| before | -1.7 | -2.2 | -1.2 |
| after | -1.0 | -0.7 | -0.3 |

Each is one run, and no customer was low. What is still absorbed was not traced.

**Cause.** `revert_s` served as the life of a reading too.

**Fix.** The controller gets no reading that is older than the usual timer for its poll: 3 s for a poll of 1 s. So nothing changes at the `revert_s` that `prepare` writes.

A plain shorter life was rejected, by argument, for two reasons. An inverter that is slower than its `poll_s` would never be driven, so a poll counts for as long as it really takes.
And a driver with no order keeps silent beside a Fronius until its cut has lapsed, so the last order stands for `revert_s`, as before.

**Cost.** With a long `revert_s`, a change now waits while the inverter is silent.

**Test.** `tests/agent/test_stale_reading.py`.
