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
