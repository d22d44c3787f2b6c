# Wide zones

**How it showed.** With `--with big-zone`, about one seed of ten in `brief` broke a promise. News takes 15 to 50 s to cross such a zone.

| cause | fix | test |
|---|---|---|
| A side could be reset once in a crossing and 4 s, which is up to 75 s. A reversal within that time left stale needs in force, and buses out of band. | Each shock may reset a side. | `test_wide_zones.py`, 620063 |
| Each lane dated its own reset. The latest one crossed the zone and voided what had been claimed since, so a reversal took two crossings. | All date it from the shock, and those near the source reset by their own share of a deep sag. | the same, 621065; `test_spills.py`, 320017 |
| The horizon took each hop at its mean. A lone flood needed 0.55 to 0.66 of that, and a claim landed after more than twice the true crossing. | Above 16 s, the horizon allows for the quickest links, and instants lie closer. | the same, 622140 |
| A flood waited wherever it met another. | No gaps in a wide zone. | the same, 621002 |
| Idle lanes far from a flood counted as silent. | Beacons never rest there. | none of its own |
| A forecast claimed near instants for a drift that then stopped. | Only within 12 s of the limit; instants that all hear of in time get more room. | none of its own |
| A steep ramp through a ratio of 1 was unfair for a few ticks: lagging outputs cut the table's corner. | It rests there. | `test_corridor_plan.py` |

A lone flood is as quick as the audit's, which resends every tick, so more resending would buy nothing. In a mesh of three to six neighbors it needs up to 0.95 of the mean, so a lane with few links keeps the long horizon.

**Wrong guesses.** At first any bus in its guard could reset the other side at a shock. Lanes beside a high source always are, and they voided a real need (623113).
With the short horizon, members on the IEEE 8500 pushed a customer out of band, and without gaps its own regulators left a conflict. Feeders with regulators keep both.

## Paired counts

3447ac5 against its parent, on seeds that guided no change. Each cell is before, then after. No run broke fallback or did harm. `mid-zone` rows are without `long-range-mesh`.

| family, with | first seed | N | broken | voltage | fairness | kvarh | kWh curtailed | messages, % |
|---|---|---|---|---|---|---|---|---|
| `brief`, `big-zone` | 626000 | 90 | 10, 7 | 1, 1 | 9, 6 | 10,358, 10,716 | 108, 111 | 8.9, 10.1 |
| `brief`, `mid-zone`, `reversals` | 625000 | 30 | 1, 0 | 1, 0 | 0, 0 | 989, 1,009 | 5.2, 4.6 | 9.3, 9.3 |
| the same, `host-dies` | 625100 | 40 | 3, 0 | 1, 0 | 2, 0 | 1,279, 1,289 | 22, 21 | 8.9, 8.7 |
| `balanced`, `mid-zone`, `reversals` | 625200 | 30 | 6, 3 | 1, 1 | 5, 3 | 1,022, 1,027 | 43, 45 | 12.1, 11.9 |
| `brief`, `mid-zone`, `opposed-branches` | 625300 | 25 | 2, 3 | 0, 0 | 2, 3 | 277, 270 | 0, 0 | 10.0, 11.3 |

The worst second of these runs rose from 50% of naive to 60%. Three seeds are known to be newly broken: 625306 in the last row, a split under a one-way cut, and two beyond the promises' conditions that `test_wide_zones.py` pins.

## Still open

Of the seven big zones that are left, six are unfair under a cloud or a rising sun, and take 21 to 46 s to cross. Those that were traced on other seeds show two causes.

- **A drift reaches the limit within one crossing.** A fair move can begin only when all have heard. A drift of 0.001 pu a second is no shock, and takes 0.04 pu in 40 s. In 620067 the bus starts at 0.96 pu and is at the limit after 18 s, while news takes 44 s.
  Help must come from those that have heard, and the rest cannot match it within 0.04. That is an argument, not a proof: a design that held the ratio far higher from the start, or that reckoned it from each device's own voltage, was not tried. [Planned links](planned-mesh.md) cut the crossing itself.
- **The plan lands a slot or two too late** (620026, 623064). A claim waits for the next instant after its notice, and then ramps for a whole slot. That could be mended with more instants in a frame, and was not tried.
