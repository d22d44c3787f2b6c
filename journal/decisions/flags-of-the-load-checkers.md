# What the checkers flagged under load

Ten of twenty runs of the outside check's two load scripts exited with 1, on seeds 8401 to 8420. We read every flag in their records. None is a breach.

| flag | count | what the record shows |
|---|---|---|
| `ramp` | 32 | Each is the first command of a new epoch, up to 3 steps from the old set-point. The promise counts from the output, and each is within one step of that at the measurement that it answers. Five were taken 2 or 3 ticks later, when the output had moved on to as much as 1.6 steps away |
| `driven while retired` | 2 | A retirement took effect with no command, the last being over 19 s old. The set-point then faded at its ramp, and the output was 0 throughout |
| `refused`, on boxes | 3 | The answer was "recorded, but not in force", with exit 4, and true. Two homes were off the grid, and one box had just thawed after its command had lapsed |

The project's own `season`, with seed 9601, flagged a revocation that was acknowledged with three hosts of five down. Two hosts and the grid process had synced it, which is what the manual promises. That rule now counts the grid process for revocations, and `test_season.py` checks both sides.
