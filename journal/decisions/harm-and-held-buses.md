# Judging harm, and buses that are held upstream

**Problem.** At 870f34c the IEEE 34's noon step kept every promise while it curtailed 27.6 of 43.4 kWh and swung a customer from
0.873 to 1.109 pu. Nothing in the first five promises forbids either. Promise 6 and the verdict "held upstream" do. Their wording leaves
room in a few places; `docs/audit.md` has the result, and `tests/audit/test_{harm,upstream}.py` a test on each side of each line.

The same records under both audits:

| record of 870f34c | broken then | broken now | least kvarh now, of those spent |
|---|---|---|---|
| IEEE 34, cloud | voltage, fairness | and harm, from 1.8 s | 1.2 of 22.7 |
| IEEE 34, noon | none | harm, from 1.7 s | 13.2 of 27.5 |
| IEEE 8500, cloud | fairness | fairness | 10.7 of 77.9 |
| IEEE 8500, noon | voltage, fairness | and harm: a bus at 0.938 that its wound-up taps would hold at 1.387 without control | 101.4 of 176.8 |
| the six reference scenarios | none | none; `short` is "excused" | |

## Held upstream
The test is that curtailing all solar, with the regulators at rest, moves the bus by under 0.005 pu. Read alone it fails both ways.

| case | read alone | chosen |
|---|---|---|
| A low far end at night | nothing to curtail, so it is "held", and a rule that does nothing is excused | the holder must be the cause: the bus is within 0.01 pu of its terminal, or taps took the gain back |
| A regulator set to 128 V ± 1 | its terminal wanders over 0.017 pu, so the bus "moves" and the group must fight for ever | the terminal's own wander is no gain, if the bus stays out |
| Line drop compensation | curtailing raises the bus by over 0.005, so it is not held | only a move toward the band counts |

A linear model with ideal regulators would be cheaper than two searches for rest, and the network has one. Commissioning uses it, so the audit does not.

My first version also took a bus as held if it rested within 0.005 pu inside the band. On the 8500 that called a bus at 1.0975 pu "held" while
its regulator was merely waiting out its delay, and would have blamed a group for helping it. Now it must be out of band at rest.

I also let a held bus count as one side of a conflict under fairness. The independent check found 287 unfair group-ticks excused that way on the IEEE 34's
noon, where a common ratio suited every other bus. Held buses now make no conflict anywhere.

## Needless curtailment
**Islands.** Held group by group, a silent zone that truly needed a ratio of -1.2 broke the promise. Each of its 100 devices is a group, and any one
could stop curtailing with no bus leaving the band. No rule without a radio can know that. So a group is blamed only if undoing the curtailment of all
groups together would leave its zone in band too. The same zone at a need of -0.5, where the fallback curve curtailed up to 77% for buses in band, stayed broken.
That excused too much: see [islands that excuse each other](../bugs/islands-excuse-each-other.md).

**A misled device.** Promise 2 wants a lone witness at its limit, and a biased sensor looks the same from inside. Campaign seed 35 broke harm
for that alone. Its own solar is left out; its neighbors' is not.

**Sun given up for kvar.** With `kw = kva`, full kvar costs 10% of the sun. "Without that curtailment" cannot keep the kvar, so there are two what-ifs:
commanded curtailment undone with the kvar kept, and all of it undone with the kvar giving way. With the second alone, needed kvar would hide needless curtailment.

**Cost.** A what-if for each group and tick would cost more than the simulation. But a breach needs 300 needless ticks in a row, so the audit keeps 30 s
of record and looks backward from the 300th. A group that curtails for a reason costs one solution in 30 s, and the answer is exact.

## Which steps are shocks
The voltage without control has the switches as recorded, so two taps in 10 s look like a shock. For harm that would let a fight with a regulator
excuse itself, so the audit sums each switch's step, solved at its tick, and takes it out. For fairness a regulator's own steps still count, since
controllers cannot foresee them, and a member's do not: they are control.

## The least effort
It now has switches of its own, which rest under the weather alone, and held buses ask for nothing. So it is the same for every rule: 101.4 kvarh
on the 8500's noon under both `schedule` and `none`. Member regulators can beat it, since it leaves the set-points as they are.
