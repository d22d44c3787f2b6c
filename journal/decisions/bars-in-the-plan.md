# The bars of full wires are in the zone's plan

**Problem.** The relief and the plan [fought](../bugs/relief-swung-in-steady-sun.md). It was no rare case: on drawn roads whose roofs about fill their transformers (`tests/rigs/runs/road.py`), 16 of 24 swung for good in steady sun.

**Invariant.** In steady weather, what a device gives under bars is a fixed, continuous function of its ratio, and the plan reckons with that function.

- Bars are claimed as if the zone did not spill, so a spill cannot end them.
- The vars return linearly over the second half of the spill that makes room for them all (`relief/freeing.py`). That follows from the agreed bars and the sun, so the shares stay equal.
- `Swing` has that segment, and margins go by the vars that are given.
- A device's own spill, by droop or in a silence, frees vars only from a half on. Its neighbors may not be spilling, and droop is not paced for the steep segment.

## Results

In pairs under one audit. The roads, from seed 1000 and 2000, guided no choice but for one trace. J1 has 620 roofs, 155 batteries, real meters and own taps, and its sun rises to noon in 20 s. So has ckt7.

| from before to after | pairs | swing by over 10% | break a promise | break voltage | bus-seconds out | kWh curtailed |
|---|---|---|---|---|---|---|
| steady roads, 400 s | 36 | 20 to 2 | 12 to 7 | 0 to 0 | 87 to 93 | 31 to 28 |
| roads that fall silent, 220 s | 30 | | 30 to 8 | 0 to 0 | 183 to 214 | 9 to 20 |
| J1, 260 s | 18 | | 18 to 18 | 11 to 12 | 35,812 to 34,434 | 55 to 70 |
| ckt7, 260 s | 6 | | 6 to 6 | 2 to 2 | 438 to 459 | 131 to 136 |

So it mends services, and does nothing for J1 or for ckt7's trunk. A silent road curtails more, since it no longer overloads its transformers for 100 s, or between swings.
Seed 500043 went from a pin of 804 unfair ticks to 369.

A tester then drew 51 fresh roads, nearly all with the source raised by up to 0.012 pu, and most with clouds, outages, restarts, limits, batteries or meters. From before to after, 39 to 36 broke a promise, 16 to 7 oscillated in a silence, bus-seconds out went from 1,795 to 1,971, and kWh from 63 to 57.
Under repeated outages of 5 to 14 s, ten of them went from 206 bus-seconds to 329. Two roads that rest in a spill curtailed 2 and 3 times as much in an hour. Twenty seeds each of `hardware` and `as-built` kept their verdicts.
It also caused two bugs, [with capped spills](../bugs/capped-spill-freed-no-vars.md) and [beside deaf roofs](../bugs/deaf-roof-leaves-others-unfair.md).

## Options

On the ten to twelve hardest of the first 24 roads.

| option | bus-seconds out | kWh | what broke |
|---|---|---|---|
| vars return from the first spill on | 108 | 4.4 | needless curtailment in 9, voltage in 1 |
| they return as fast as they fit, by a square root | 173 | 2.6 | it rings in 4, as one level of the plan frees half of them |
| over the second half, by their true effect | 154 | 9.5 | voltage in 2. The plan credits a spill with 70% when it asks whether it could do without, so it dropped one that it needed |
| the same, with that credit undone, for the element's own vars | 79 | 8.8 | voltage in 1, where the next transformer's vars return too |
| the same, for all the zone's vars (taken) | 57 | 8.8 | needless curtailment in 2 |
| with the effect doubled | 55 | 10.2 | needless curtailment in 4 |

The first option loses half as much sun. But the audit asks whether a bus would be out with the spill gone and the freed vars kept, and so calls such a spill needless, though those vars would then overload the wire. The audit was left as it is. That verdict is what remains on the roads.

## What failed

- **A device's own spill frees vars as its zone's does.** Silent roads rang: voltage broke in 5 of 24, and in none without. On J1 it made no difference.
- **Asking ahead for coming bars once the zone's vars are spent.** One road went from 26 unfair ticks to 15, another from 1 to 11, and seed 442071 from 44 to 59.
- **All claims allow for what the vars do to the voltage.** Seed 407015, with member taps, went from 77 unfair ticks to 118. With only silent devices doing so, 9500104 went from 75 pushed bus-ticks to 86, and 4 of the 36 roads broke a promise. Both seeds are chaotic. Now services with no member taps do it too. The last three rows of the results were measured just before that step.
- **Bars that last through a spill on a trunk.** The IEEE 123 with members took 50% of the air, against 46% without. So a trunk's bars follow the spill by rounds, as before.

## Still open

Seed 442071 passes only with the relief off. The bus that droops there is behind no bottleneck. It rests at 1.0495 pu with all vars spent, and beside own taps it may not ask for a spill until it is pressed, which a drift of 0.0003 pu does.
Metered elements keep their old loop, in which the meter's bars follow the spill.

## The breach on ckt7

`control/harm-at-the-limit` was the rule's doing, and was mended before this change. The record of fdd8c023 breaks voltage and fairness under its own audit and under today's, with 3,282 and 3,278 ticks not at the limit. Today's record passes both audits. It begins at 80 s, when the relief's patience ends, which fits [the bars on a zone that injects](relief-of-full-wires.md#what-it-first-cost-the-air).
