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

**Left.** Two feeders on one stiff bus are one supply. A zone that spans them can still spill on one for the other, and the audit does not see it.
