# Ratio consensus

`ratio` is the baseline, so it had to be tuned as if it were meant to win. Unless a table says otherwise, figures are from
`benchmarks/ratio_sweep.py` on the reference scenarios with seed 1. The sweeps ran before a last change to local droop, which
shortened the noon spell from 3.1 s to 1.1 s; [the baseline](baseline.md) has the final figures.

## Keeping the totals
Each controller holds (demand, headroom), and loss must leak neither total.

| option | why not, or why |
|---|---|
| plain averaging | Built, as `average`. It leaks; see below. |
| running sums | Not built. Mass that is in flight to a dead neighbor is stranded. |
| flow updating as published | Not built. The receiver overwrites its flow with the sender's, so two frames that cross undo each other, and with delays of several ticks most frames cross. |
| **flow updating, a half for each end** | Each end only writes its own half, and the flow is the difference. Any newer frame repairs the link, so a restart needs no session numbers. |

The price is a frame for each link, where `average` broadcasts. Messages are counted by link either way, but the busiest radio
transmits about 50 frames a second at noon.

Error of the sum of shares, in percent of the group's headroom (40 devices, reference radio, a cloud every 80 s, sampled each minute
for ten minutes; the set-up of `tests/radio/test_totals.py`):

| | headroom | demand | headroom in two islands, 59 s after a cut |
|---|---|---|---|
| `ratio` | under 0.001 | up to 0.6 while the sun moves (in flight), 0.01 at the end | under 0.001 in both |
| `average` | 2.1 to 2.4 | -3 to +35 | +12.5 and -5.6 |

With no loss and no delay `average` is exact to rounding, so the radio is the cause. Its voltage control hardly suffers, because the
demand integrates until the voltage is right, whatever has leaked.

Averaging yields the mean headroom, not the total: nobody knows how many members there are. So controllers report their shares, and the
audit adds them up.

## How large a gift
A gift is `weight / (larger degree + 1)` of the difference, plus `momentum` times the last gift. Only one is under way on a link at a
time, so delay slows the rule without raising its gain. Stability was tried with 40 devices on a chain, a star, a grid, a full bipartite
mesh and nearest-8 links, each with no loss at 0 and 1,000 ms and on the reference radio. The hard case is the perfect radio, where
both ends give at once: loss and jitter damp it.

| weight, momentum | diverged, of those 15 | spread of ratios after 100 s, nearest-8 on the reference radio |
|---|---|---|
| 0.5, 0 | none | 0.158 |
| 1, 0 | none | 0.059 |
| 1.2, 0 | 1 | 0.053 |
| 2, 0 | 6 | 0.034 |
| 0.5, 0.6 | none | 0.047 |
| 0.75, 0.5 | none | 0.042 |
| 0.6, 0.65 | 3 | 0.032 |
| 0.3, 0.85 | 3 | 0.025 |

Tuning on the reference radio alone would have picked a weight of 2, which diverges on a clean one. The choice is **0.75 and 0.4**, a step
back from the edge; it was also stable on four of those meshes at six fixed delays from 0 to 1,500 ms. There is no proof.

None of this makes a real feeder fair. On one substation of `noon`, the median zone still spanned 0.87 to 0.98 of ratio 99 s after the step
at every stable setting. A step on 100 devices left a spread of 0.06 after five minutes.

## Demand: gain and target
Demand integrates the excess over a target, divided by the zone's swing. Longest spell out of band, in seconds:

| target (gain 2) | cloud | noon | big-zone | cloud kvarh | | gain (target 0.044) | cloud | noon | big-zone |
|---|---|---|---|---|---|---|---|---|---|
| 0.038 | 0 | 3.1 | 3.3 | 151 | | 1 | 45.2 | 12.5 | 11.0 |
| **0.040** | 0 | 3.1 | 5.2 | 126 | | 2 | 23.0 | 8.9 | 9.0 |
| 0.042 | 0 | 5.0 | 5.2 | 102 | | 4 | 0 | 10.2 | 12.9 |
| 0.044 | 23.0 | 8.9 | 9.0 | 82 | | 8 | 0 | 26.4 | 38.0 |
| 0.046 | 50.1 | 33.7 | 31.0 | 66 | | | | | |

At a target of 0.040, gains of 1, **2** and 4 gave 5.1, 3.1 and 6.8 s on `noon`, and 3.3, 5.2 and 7.5 s on `big-zone`. The first guess, 0.044
and 4, broke the voltage promise on both. A target of 0.040 is also the study's. It costs effort, and it makes `big-zone` act before its
step, so that zone's fair share falls from 24% to under 1%; either way it is never fair after the step.

`average` has the same demand and target. Its best gain is 4 (2.9 s and 3.1 s; 1, 2 and 8 were worse on both).

## When to send
Messages a second on `noon` (naive is 912,000), and the spread of ratios on 40 and 100 devices, 300 s after a step:

| threshold | least gap | messages | spread, 40 devices | spread, 100 devices |
|---|---|---|---|---|
| **0.004** | **0.3 s** | 220,000 | 0.018 | 0.060 |
| 0.016 | 0.3 s | 154,000 | 0.034 | 0.091 |
| 0.004 | 0.6 s | not run | 0.028 | 0.102 |
| 0.016 | 0.6 s | 105,000 | 0.043 | 0.125 |

The reference scenarios could not tell these apart: the spells were the same, and no setting is ever fair there. For a while the last row
was the default. Small zones showed what it cost, and fairness ranks above messages. **Anyone comparing messages with the baseline should
know that `ratio` holds the same voltage with half of them**, and did so with a threshold of 0.05 too (94,000, at a target of 0.044).

## A wrong guess: fading out a dead link
A link's flow can be many times a controller's share, so the first version returned it over several seconds, for fear of pushing a bus out of
band. With time constants of 0.1, 1, 4 and 8 s, `split`, `crashes` and a `split` cut at full output had the same longest spell, the same
bus-seconds to 0.02%, and fair shares within one point. At 16 s the audit failed the totals. The fade was removed.
