# Spilling no more, and no longer, than is needed

**Problem.** To curtail over 5% for 30 s that no bus needs curtailed is harm. In a zone that takes 12 s to cross, a claim stands for 22 to 27 s, and letting go by shares takes several such
rounds. So one overshoot, or one host that comes back, is enough. With a third of the hosts dead at noon, the first wide-guard rule did this 48 times.

The lane does not know its true swing. An island has a tenth of the commissioned one, and a badly commissioned zone has double. The first wants a spill dropped on little
evidence, and the second rings if it is.

| option | islands | twice the swing |
|---|---|---|
| Leave it to the plan | harm | settles |
| Reset once the linear estimate says that no spill is needed, at any time | better | rang every 16 s, since the reset dropped the ratio to 0 |
| Allow a second reset unless this lane was pressed since the first | better | still rang: lanes that were never pressed did the resetting |
| Count the slack twice | dropped: the answers to the reset also let go of headroom that was needed | |
| **Reset on a sudden relief or within 12 s of an urgent claim, at most every 20 s and a crossing, and keep the vars** | chosen | one extra spell at the start, then it settles |

The two conditions both mean that the group need not be fair just then. A lane that covers for the dead halves the swing that it credits to the spill. After the reset only lanes within 0.003 pu of their
edge ask for a spill again, so the reset is a trial: if a spill was needed, it comes back, and then it is no harm. The drop waits 2 s, so that a small island makes it in step. Without that, islands of two to four devices were
unfair for a few ticks whenever the hosts around them came back.

## Not starting one

| fault | fix |
|---|---|
| Escalation raised the ratio that the "would the vars do?" test started from, so a spill began at a ratio of 0.5 | It adds to the shortfall only. |
| A bus 0.0005 pu out, in an island, asked for next to nothing for 10 s | Escalation has a term in the square of the time. A linear 0.001 pu a second left 9 s; 0.002 did harm. |
| A spill of 5.1% stayed for ever: 55% of it, rounded up to a level, is 5.1% | The share that is kept is rounded down. |
| Letting go to 55% overshot where the swing was double | 70%. |

With a guard of 0.002 pu in the whole of the solar reserve, 5 of 400 scenarios spilled needlessly, three of them by just 5%. It is now 0.0012 pu for the first tenth, and grows to 0.0032 at 60%, where some spill is certainly needed.
