# Schedule consensus: from the study's rule to the default

**Problem.** Ratio consensus, fairly tuned, is fair in 62% of the cloud's group-seconds and 23% of noon's (`baseline.md`). Averaging
needs D² rounds and a feeder is up to 64 hops wide. The study's schedule rule had no noise, lag, conflict, bad sensors or clocks.

The numbers below come from the work itself: one seed of the reference scenarios (the first substation only where it says so), and
slices of the campaign. The campaign counts were taken while the audit was also being corrected, so part of each gain is the
audit's. Final figures are in `rules-side-by-side.md`; what came after is in `hardening.md`.

## The representation

| option | verdict |
|---|---|
| Slew the common ratio slowly, with no shared clock | Rejected on paper: fair needs under 0.04 a crossing, 0.004/s at 10 s, and the cloud needs 0.01/s. |
| One plan, owned by the neediest, last writer wins | Rejected on paper: fewer floods, but a dead owner, two owners and a heal each need a protocol. |
| Bounds at shared instants, merged by max | Chosen. It is a semilattice, so no fault needs a case of its own. |

Bounds are bytes, in steps of 1/60. Everyone holds the same bytes, so the step costs no fairness, and it is the send threshold for
free. An unclaimed instant is a fixed monotone function of the one before, which commutes with the merge. That gives expiry without
timers, and a late renewal sags a little instead of dropping to zero.

A max cannot come down, so a shock that reverses the need had to wait for the horizon. Each side therefore has a reset time that
outranks older bounds, and is forgotten after two crossings so that a later heal is a plain merge.

## What went wrong, in order

| campaign | symptom | cause | fix |
|---|---|---|---|
| 70 of 100 | Groups split with every bus well inside the band | A controller that had not yet heard a raise took it for weather, and forecast a violation on the other side. Crossed forecasts counted as a conflict. | A third rank of bound, for present evidence only. Forecasts that cross just meet midway. |
| | Ten devices unfair in a slow drift | The guard ran out before the planned claim was due, and the claim on the present is unfair while it crosses | Raises of the nearer instants, sized to fit the tolerance; and up to 6 s of patience out of band when there was no shock |
| 147 of 200 | A drift of 0.0001 pu out of band took the ratio from -0.2 to -0.9 | Droop stacked on the common ratio, and the claim counted both: a ratchet | Droop gives up whatever the group takes over |
| | At three times the swing, margins grew with the ratio | The margin inferred the load through the swing | See `margins.md` |
| | Empty batteries unfair on leaving the reserve | With lag, kW and kvar turn the table's corner at different times | The decay rests at ±1, and commands lead a slow inverter |
| 169 of 200 | At half the swing, a steady zone rang with a 17 s period | "Half the slack" was taken every instant, three times before any of it showed | Half the slack for each horizon, counted from the ratio applied now |
| 257 of 300 | It still rang | The leader lost its flag after a claim on the present, so nobody renewed and the decay ran free | Anyone claims when the plan falls below its own halfway point |
| 270 of 300 | A device at its limit dipped on hearing again | The fallback's output was dropped before the group had taken over | It becomes droop |
| 452 of 500 | Small raises were unfair by 0.001 to 0.03 | They were limited for each instant alone, and only the nearest three counted as "recently raised" | One budget for neighboring instants; any instant inside the horizon counts |
| 463 of 500 | | | |

## Wrong guesses

- I expected the trend to be the hard part. A median of three slopes was enough for noise. The hard part was that the zone's own
  action is in the trend, by an unknown factor. Counting a raise at 0.7 and a release at twice its nominal effect ended the
  staircase that the first version made in the cloud.
- I tried closing a lingering split with a reset, since the group is unfair anyway. On the IEEE 8500 several controllers reset in
  turn and the split grew from 0.4 to 1.0 wide. The campaign did not change (33 and 34 failures of 300). Removed.
- A check that stopped a device from drooping when all its neighbors contradict it fixed a bad-sensor case, but a large load at one
  house looks the same, and the promises want that device at its limit. Only a stuck sensor stops drooping.

## The price

The guard is why the cloud costs about three times the least reactive energy (260 against 84 kvarh). It is what lets a zone that
takes 11 s to cross meet a drift fairly. The design ranks effort last, so the guard stayed, scaled to each zone's crossing time.

## Removed

3a68a72 is the last commit that has this rule, and `benchmarks/merge_kernel.py`, which timed its merge. It broke 71 of 1,000 `brief` seeds at 928262f, and on
the IEEE 34 and 8500 it fought the regulators and did harm, so its 1,170 lines only gave users a way to do worse.

A cluster or a box that was prepared for it runs `corridor`. Refusing to start would have left a fleet without control after an upgrade. A name that is typed
is refused instead, since a study that silently ran another rule would be a wrong answer.
