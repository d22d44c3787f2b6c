# A box answered "radio is busy" for minutes

**Found by** the seeded schedules of agents (K67 in the inventory). It had not been traced.

**How it showed.** While a neighbor restarted every 1.5 to 3 s, a `release` stopped the commands but was not stored for minutes.

**Cause.** Two faults of the radio's budget, found by adding up what box 0 spent on each kind of message.
- A broadcast cost 8 messages on any box but those with one or three neighbors. A box with two had a quarter of its allowance.
- Polls and briefings may overdraw the budget, and a change waits until it is back at 48. Each restart of a witness begins a poll and a briefing, which spend up to 6 a tick of the 2.4 that come in. So the level never came back. A briefing's own copy waits for the same room, which made it last.

**Fix.** A broadcast costs one message for each neighbor, up to 8. While there is no room for a change, polls and briefings get half of what comes in.

Seconds until a release is acknowledged, on six seeds in virtual time:

| boxes, loss, a restart every | before | half for polls | and the true cost |
|---|---|---|---|
| 3, 40%, 3 s | 4 of 6 over 180 | 2 to over 60 | 1.7 to 5.6 |
| 3, 20%, 2 s | 4 of 6 over 180 | 1 to over 60 | 1.4 to 4.0 |
| 5, 40%, 1.5 s | all over 180 | 17 to over 60 | 1.9 to 3.4 |
| 9, 40%, 1.5 s | all over 180 | 9 to 47 | the same |

Routine checks were held to that half too in these runs. They are not in the end, so that hosts are unchanged, and the last row is then 26 to 54 s.

**Cost.** A box with 2 or 4 to 7 neighbors may now send the 24 messages a second that the manual always allowed it. On a shared channel the floor limits it as before.

**Test.** `durable/test_restarting_neighbors.py`.
