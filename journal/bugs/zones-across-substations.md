# Zones that spanned substations

**The bug.** An import made a zone for each phase, and balanced tables one for each feeder's name, whatever fed them. With two sources, roofs that
stayed under 1.024 pu lost 71% of their sun for a feeder that they moved by 0.000000 pu. The audit kept promise 6: it asked only whether the group's
spill, as a whole, helped some bus.

**The fix.** `scenario/supplies.py` finds each bus's supply. Loading parts every zone by it, and so do `import` and a program's `Scenario`.
A record or a prepared cluster keeps the zones that it had. The audit judges the spill of each supply's share of a group by itself, so old records now show the breach.

| option | why not |
|---|---|
| Part default zones only | Earlier imports wrote their zones into `devices.csv`, and cannot be told from a user's. |
| Keep a written zone whole, and keep a ratio for each source inside the rule | That is two zones under one name. One ratio for all is what fairness means, and it is the very thing that spills. |
| Refuse such a zone | Earlier imports would no longer open. |
| Part by the roots of `buses.csv` | One source may feed several substations, as in the IEEE 9500. And an import's parents are a sketch, which cuts a closed tie between two sources. |
| Part at every step-down transformer | The 4.16 kV lateral of the IEEE 34 needs the feeder above it. |

These were weighed, not built. The thresholds, 30 kV and a third of the swing, are judgments. With them the IEEE 34, 123 and 8500, J1, ckt7 and the reference scenarios keep their zones.
The IEEE 9500 itself was not run; small feeders of its form were.

**Two secondaries** of one transformer passed for tied, and roofs on the healthy one lost 76% of their sun. An admittance between two substations' buses now counts as a tie only above a third of that of a transformer.

**Feeders of one busbar** shared an import's zones, and a healthy one lost 57% of its sun. Each is now a supply. To tell a busbar from a fork within a feeder, three measures were tried.
The table has the least share of the swing that arises above any fork, on five public feeders with 380 devices, none of which models a second feeder's lines, and on generated ones.

| swing by | public | generated |
|---|---|---|
| impedance times the fleet, with the services | 0.03, ckt7 | 0.34, of 25 |
| primary resistance alone | 0.03, IEEE 8500 | 0.07, of 150 |
| primary resistance times fleet and load; chosen, with a bound of 0.15 | 0.34, IEEE 8500 | 0.22, of 150 |

The cost: one feeder's vars no longer work for another through the transformer's reactance. Balanced tables, whose zones are their feeders by default, have always paid it.

**Left.** In balanced tables, a zone that a user wrote across the feeders of one busbar stays whole. So does an import's with only one long feeder. Either can spill on one for another, and the audit takes that for fair.
