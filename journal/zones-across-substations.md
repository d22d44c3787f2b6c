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

**Left.** Two feeders on one stiff bus are one supply. A zone that spans them can still spill on one for the other, and the audit does not see it.
In the pinned test that costs 57% of the sun. Parting at forks was measured but not built. At its stiffest fork, with 380 devices, the share of the swing that arises above is 0.03 on ckt7,
0.51 to 0.82 on the other four public feeders, and at least 0.34 on 25 generated ones. So a bound of 0.1 would change only ckt7 of those. Small fleets, whose swing arises in the services, were not tried.
