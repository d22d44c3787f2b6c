# The independent check

**Problem.** The audit and the controllers were written side by side, so they could share a misreading of the promises. The
checker in `tests/independent` was written by a model that read the promises, the design, the docs, `--help` and the agreed
interfaces, and none of `control`, `host` or `audit`. [The manual page](../docs/independent-check.md) has the current result.

## Choices

- **Durability as linearizability.** Comparing the final rating with the product of the acknowledged scales fails as soon as two
  clients share a device or one sets `kva`. It also misses a change that is lost and later covered up. So the checker searches for one
  order of each device's requests that explains every answer and every state in the record. Multipliers are random, so no two mistakes cancel.
  If only a second use of an id explains what was seen, the breach is one of idempotence.
- **Its own clock.** The product's log of requests is not trusted, and does not hold an outside client's requests anyway. The ticks in
  answers bound when each tick happened on the clients' clock.
- **A relay for partitions and twins.** Scenario events only cut the modelled radio, and two processes cannot bind one port. A
  UDP relay on loopback does both with no privileges.

## Breaches found in the product

| found | cause, as seen from outside |
|---|---|
| `full-size`, seed 1: two groups unfair (spread 0.06) 35 s after the last fault, in steady weather | After the cloud had ended, F04's ratio ran from 0.35 to 0.89 while its lowest voltage rose from 0.961 to 0.984 pu. The group came apart when it let go. The same faults in `simulate` overshot less and stayed fair. |
| `drained`, seed 1: devices left their limit in a group that was short of capacity | 0.7 s after a device was installed, its neighbors doubted their own sensors and dropped from a ratio of 2 for two or three ticks. |
| `full-size`, seed 1: one command pushed away from 1.0 pu after 2.0 s of silence | Seen once, on real processes only. In virtual time the same controllers turn at exactly 20 ticks. |

`fairvolt check` saw the first two as well, once a drill had provoked them. At `e0dacd7` the first had shown in two of four runs, the
second time milder, and the second in three of three.

## Where the two judges differed

| case | who was right |
|---|---|
| `split`: 275 unfair group-ticks | The audit. The first was 18 devices behind one link, which the radio model, asked directly, had down from 35 to 65 s. No record shows churn, so such ticks are now undecided, and `split` is also run without churn, where there are none. |
| `crashes`: one unfair tick | The audit. Past a ratio of 1 the table wants exactly the full kvar, and a lagging output was 0.003% short. |
| `noon`: 0.19% excused as silent, against a limit of 0.1% | The audit, on the wording: only a tick that is judged can be excused, which gave 0.001%. The rest are idle devices that the step catches between heartbeats. The checker prints all three readings. |
| a retirement 30 s into calm: 12 unfair ticks | The audit. The device must ramp to neutral while it is still a member, and safety comes first. |
| devices just restarted or re-rated, in a group short of capacity | The audit. No design puts them at their limit at once. They now get the promise's own 10 s. |
| a restart of the grid simulator: 266 breaches of the ramp | The checker. The simulator's reset is not a command. The audit was corrected. |
| a retirement sent by an outside client, called unfair | The checker. The audit excused only requests in its own log, and was corrected. |

Two more alarms were the checker's own mistakes: an inverter that is enrolled again starts from an output of 0, and a twin that
wakes before its successor has an epoch may still command.

## Two tests reviewed

- **`guards.resumed`.** As strict as promise 1: the first command is within one step of the actual output, and of the set-point too. The property held for
  5,000 examples. It caught six of six wrong versions: ramping from the set-point alone, the output alone or zero, a step 5% too long,
  never resuming and always resuming. It does not show that the caller stays silent when nothing fits; the drills do.
- **Agreement of `ratio` within ten minutes.** Nothing promises a deadline for it, and the tests of the totals ask what they should. But the helper
  returned at the first sample that agreed. On the bad radio that was at 170 s, and the ratios were 0.04 apart again at 570 s, so it did not
  show that they settle. After healing only the headroom total was asserted, and under churn only the median error.
