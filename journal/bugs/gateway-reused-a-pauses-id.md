# A gateway's pause took the id of one that had ended

**Found by** a tester, and listed as a known issue.

**How it showed.** Just after an entry box came back on an empty disk, a pause got `DOWNSTREAM_FAIL`. And with ten pauses piled up, a repeated one was confirmed, and then undone by a silent machine.

**Cause.** An id is a digest of the zone's earlier pauses and the day, so an empty list led to the day's first id again. At ten pauses the gateway repeats the latest, whose end a failed latching off may have left on one machine.

**Fix.** Unless every machine has answered, the digest takes the second and not the day, as that of a timed limit does. Latching off ends a full pile in two steps: all but the latest, and only when that is acknowledged, the latest. So whoever still finds a full pile knows that no machine has the latest one's end.

| option for the pile | verdict |
|---|---|
| No cap | A master that repeats itself every 5 s through one box adds 17,000 orders a day |
| Remember a failed latching off | A second gateway, or a restarted one, does not know of it |
| Two steps, until no machine that answers lacks the first ends | Tried. One machine that keeps its old copy held up the second step for good |
| **Two steps, the second once the first is acknowledged** | Taken. It costs one more round trip, and only at ten pauses |

**Tests.** `gateway/test_late_controls.py`: a full pile, and an entry box on an empty disk.
