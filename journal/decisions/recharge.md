# Batteries over hours

**Problem.** A cloud drains the batteries, and the next one should find them ready. But a battery that recharges by itself leaves its
group's ratio, which the fairness rule forbids.

| option | verdict |
|---|---|
| Each battery returns to its own starting charge | Rejected on paper. It is unfair, and one battery would charge from another. |
| The zone rests at a ratio that undoes its total drift | Rejected on paper. A total needs averaging, with state on every link and D² rounds. |
| The zone rests at a ratio that balances its largest surplus against its largest deficit | Chosen. It is one more row of the max, and it is fair by construction. |

The resting ratio is 0.1 for each 0.4 points by which the two differ beyond 2 points, and 0.5 at most. Any voltage bound outranks it.

## Measured

    python benchmarks/control_recharge.py

One zone of 30 devices on the reference radio. Its 12 batteries differ in size and start 56 points of charge apart. Drift is in points
of capacity: the mean by energy, then the range. Measured at `aaae21c`; the recharge has not changed since.

| story | hours, hard + mild | room left | drift after the spell | at the end | range of charge at the end | recharge ends after |
|---|---|---|---|---|---|---|
| evening | 0.5 + 1.5 | 84.6%, all | -3.4 (-9 to -1) | +1.5 (-8 to +5) | 43 | 39 min |
| noon | 0.5 + 1.5 | 86.7%, all | +7.0 (+2 to +9) | +3.6 (-6 to +8) | 42 | 38 min |
| long-evening | 3 + 3.5 | 22.3%, all | -17.3 (-47 to -4) | +8.3 (-25 to +23) | 8 | 174 min |
| overload | 2 + 4.5 | 0%, all | -22.3 (-61 to -5) | +9.8 (-29 to +27) | 0 | 215 min |
| noon-reserve | 1.5 + 3.5 | 0 to 42% | +33.6 (+14 to +44) | +8.4 (-20 to +22) | 15 | 146 min |
| full-batteries | 0.5 + 2 | 85.4%, all | -11.0 | -7.3 | 0 | not in 2 h |

In all six no promise was broken, no energy passed from one battery to another, no bus left the band in the mild hours, and at least
99.95% of the time was fair. Where the recharge ended, the ratio was exactly 0 and the zone sent 1.56 to 1.60% of naive.

In headroom every battery uses up the same share of its room, to the printed digit, so they near their floors together. In the reserve
the table shares by kW instead, so some stop first while the rest carry on.

## What fairness does not allow

**The fleet returns; each battery cannot.** The table discharges in proportion to the energy above the floor, and charges in proportion
to the room below the ceiling. Both shrink the distance between any two batteries, and no common ratio widens it again. After the
overload all twelve are at one charge, so one that began at 0.8 stays 29 points short while one that began low is 27 over.

**The middle of the range is not the mean.** After a long spell the fleet ends 8 to 10 points above its start, by energy. That is
the price of using a max in place of a total.

**Full batteries come back slowly.** Their power is the room left divided by two hours, times a ratio of 0.5 at most, so they regain a
third of the loss in two hours and the zone keeps acting meanwhile.

**It costs vars.** The table ties kvar to kW, so every inverter absorbs while the batteries charge. That is also what limits the rate: on
the evening feeder the voltage had room for a ratio of -0.33.

## What went wrong

| symptom | cause | fix |
|---|---|---|
| The zone never went idle again, and sent 6 to 10% of naive for good | Every recharge ends exactly on the deadband's edge, where 5 x 0.004 - 0.02 is 2e-9 in float32. A ratio of 2e-8 counts as acting, so the beacons kept calling. | Count in whole levels |
| The last few points took 40 minutes, at ratios of 0.04 to 0.12 | A gentle gain saves nothing, since the vars for each kWh are the same at any ratio | 2.5 times the gain. The evening's recharge went from about 50 to 39 minutes. |
| Idle, but 1.97% of naive at 300 devices | The drifts never vanish, and their claims flooded in several waves each period | Last period's furthest speaks first: 1.49% |

None of this showed in any run of a few minutes. One wrong reading on the way: I first saw 2.6% for the idle zone, because I sampled one
tick in ten and the floods are locked to the same ticks.
