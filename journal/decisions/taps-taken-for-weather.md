# Why EPRI J1 wound up, and what a thin zone leaves undone

**Problem.** [After the last work](never-worse.md), J1 with all boxes could ring, a few boxes on ckt7 put a customer out, and 13 of 200 `as-built` seeds broke no harm.

Fleets of seed 8317, and `as-built` seeds from 7100000 and 7300000, guided all of this. All runs have real meters and own regulators. [The manual](../../docs/results.md#beside-ieee-1547) has a seed that guided nothing.
[The patch](taps-taken-for-weather.patch) has the switches of these trials, against fdd8c023.

## J1

I expected the shared spill to be the cause. It was only the last link:

1. A regulator steps every 2 s, and three in series answer the same sag. To a slow inverter that is a slide of the weather, so it claimed vars ahead of it, with its whole guard. One excursion of 0.005 pu took a phase from -0.25 to -0.62.
2. Those vars pulled the section above down, so more taps followed, and then two capacitors closed. They open only at 125 V, so the fleet absorbed their vars for hours: 65% of its range, against 19% under IEEE 1547.
3. With no vars left, each tap put a bus out for seconds, and that brought a shared spill, which rang.

Two bugs made it worse: [inflated swings](../bugs/linearized-on-a-jump.md), and [a shared ratio that lapsed](../bugs/shared-ratio-lapses.md).

Nine openings of six minutes, from 10, 11 and 12 h, with both bugs and the third link mended. IEEE 1547 alone has 1,731 bus-seconds there, spells of 59 s and 78 tap moves.

| | bus-seconds | mean longest spell, s | sun lost | tap moves | fair |
|---|---|---|---|---|---|
| before | 9,679 | 4.8 | 0.48% | 254 | 84% |
| no claims for drift (8 runs) | 5,902 | 3.6 | 0.04% | 211 | 91% |
| no answer ahead of slides or jumps | 4,952 | 3.8 | 0.22% | 220 | 95% |
| neither | 1,898 | 3.7 | 0.01% | 202 | 98% |
| **no drift, and only slides quicker than taps** | 2,181 | 3.8 | 0.01% | 215 | 95% |
| before, but giving up at the first six taps | 7,370 | 5.0 | 0.56% | 236 | 79% |
| before, but starting from half of the highest curve's share | 2,787 | 4.7 | 0.31% | 249 | 87% |

Fair is the share of seconds in which a zone's ratios lay within 0.05. The runs are chaotic, and one of nine often has half of a row's sum.

A true jump still gets its reflex. On six sun steps at noon the longest spell was 4.6 s on average before, 5.9 s with neither, and 4.6 s as chosen, with 13 tap moves in place of 23. Two of the six had broken no harm, and none does now.
On top of the chosen row, giving up earlier (2,141), the gentler start (2,521) and no guard at all (4,071) gained nothing.

A weak zone keeps its forecasts. J1 with 10% and 30% of the boxes gained little without them, and a generated feeder with an underrated swing broke no harm.

### What a zone that has given up shares

The ringing run, for its first 2.3 hours, before the mends above. As replayed here it had 117,117 bus-seconds in four, and lost 7.7%; the run is chaotic.

| | bus-seconds | sun lost |
|---|---|---|
| vars only for a bus that has been out, and never a spill | 12,552 | 0.5% |
| the same, a lapse of that ratio kept, and spills let go faster | 708 | 0.1% |

The chosen rule shares a spill after 9 s, for a customer whom no single roof can hold. It is only for zones whose taps ratchet: on 19 generated feeders that give up, it mended one breach of voltage and made one, and a tested customer with no meter came back late.

## The IEEE 8500's spill is needed

Half an hour from 11 h, with all boxes. IEEE 1547 alone has about two million bus-seconds in it.

| | bus-seconds | longest spell, s | sun lost |
|---|---|---|---|
| no spill allowed | 416,865 | 1,700 | 0 |
| **lapses kept** | 13,940 | 10.5 | 5.5% |
| and a spill let go seven times as fast | 14,508 | 23 | 5.4% |
| and instead aimed at 1.049 pu, not 1.0485 | 15,119 | 10.5 | 5.0% |
| no common ratio at all | 18,688 | 1,680 | 6.2% |
| full vars from 1.040 pu, let go fast | 20,770 | 47 | 6.3% |

Most of it is in the section beside the substation, whose regulator holds at least 1.046 pu. The higher aim broke no harm on a tested seed, so it was dropped.

## The IEEE 34's spill is for two buses

At 80% sun and 30% load, all vars leave buses 808 and 810 of phase B at 1.0503 pu, since the source is at 1.05. That phase then spills 31%, which is 5.4% of the feeder's sun, and no other phase spills.
The promises ask for that spill, though most of it buys the last 0.001 pu of room. With advised settings nothing is spilled and nobody is out. A whole year was not run again.

In broken cloud that phase also swings between little and all of its spill every 25 s, for minutes. Its leader, near the source, seems to have half of its true swing for a spill. That is open.

## ckt7

The cause was not the primary. One box on a three-phase service lifts the next phase of that service by 0.005 pu at full vars, and its zone spent all of them on a guard.
No other zone could answer, so hearing their ratios, as the last entry proposed, would not have helped.

Commissioning now ends a thin zone's guard where it would lift a high customer by 0.002 pu, after all that the other zones can do. A bus at the limit still gets everything.

| ckt7 with 3%, 10 to 13.2 h | bus-seconds |
|---|---|
| before | 1,088 |
| no lift past the feeder's highest customer. The model ranks them wrongly by 0.004 pu | 1,088 |
| 0.002 pu at most | 96 |
| **and no claims for drift, which passed that bound** | 0 |

The bound changed 2 of 140 thin `as-built` seeds, and no verdict.

The fresh seed 6529 then showed a second cause, so it guided this mend: with 30% of the boxes, a customer was at 1.054 pu for 3,111 bus-seconds.
A battery cannot see the sun. Beside any stepper its margin took the sun for 0, though ckt7 has only capacitors. Among many roofs that overrates its neighbor by up to 0.027 pu, which sent its zone to the limit, past the guard's bound.
It now takes full sun wherever there is no regulator. Behind regulators the same error remains, since there a bus can be high in the dark.

## Needless spills of thin zones

In 9 of 13 that were traced, the zone spilled for an unmetered bus that the spill moved by under 0.005 pu, or not at all. The margin was off by up to 0.024 pu.
These are the 49 of 400 seeds that are thin and spill:

| no sun goes for | harm | voltage | fairness |
|---|---|---|---|
| before | 14 | 39 | 20 |
| a bus that it moves by under 0.0015 pu | 13 | 40 | 22 |
| under 0.003, or 0.005 | 11 | 41 | 20 |
| **half of the margin under 0.005, and all of it at 0** | 11 | 39 | 21 |
| 30% of the margin under 0.02 | 13 | 39 | 21 |

The audit asks a zone to go to its limit for a bus that is out, however little that does. So to spare all such spills only trades harm for voltage.

## On fresh seeds

Seed 6529 from 10 to 14 h, at fdd8c023 and with this work. The later commit also has other work on the relief of wires. The IEEE 123 did not change.

| feeder and boxes | IEEE 1547 alone | bus-seconds before | after | sun lost before, after |
|---|---|---|---|---|
| J1, 3% | 12,695 | 12,947 | 12,967 | 0.1%, 0.1% |
| J1, 10% | | 11,132 | 6,926 | 0.1%, 0.1% |
| J1, 30% | | 5,861 | 5,751 | 0.1%, 0.1% |
| J1, all | | 1,571 | 636 | 0.1%, 0.0% |
| ckt7, 30%, which guided the last mend | 0 | 2,770 | 0 | 1.7%, 0.0% |
| IEEE 8500, all | 15.5 million | 100,405 | 63,005 | 8.2%, 7.3% |

With all boxes J1's losses fell from 558 to 465 kWh, and its tap moves from 94 to 73. The 8500's moves rose from 252 to 271, and its longest spell is 1,202 s both before and after; that was not traced.
The run that rang, of seed 8317, now has 144 bus-seconds, loses no sun and moves 82 taps.

The short seeds gained nothing. Of 200 `as-built` seeds from 7700000, harm went from 16 to 15, voltage from 49 to 51, and fairness from 42 to 43. Four of those 15 are overloads.
The rule for distant buses was kept for the spills that it ends on traced seeds, but these counts do not show that it gains.

## Open

- A bridge lasts longer than the 30 s that a needless spill may, and can keep the regulator content meanwhile.
- Several taps in a row against the zone's vars push a bus past 1.06 pu for a second or two. With the bridge, that is most of the harm that is left.
- A start takes the highest curve's share as its first ratio, which is twice what J1 needs, and sets off its first taps.
- Behind regulators, a battery's margin still takes the sun for 0.
- A pause after wound-up taps is as it was. J1 is now wound up less often.
