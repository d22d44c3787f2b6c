# Giving up vars for a full service transformer, with no meter: tried, and not adopted

**Problem.** The common ratio asks vars of every device. They took a service transformer from 94% to 115% of its rating for as long as the sun shone, and the audit's rule `overloaded` broke on most noons of EPRI J1 and ckt7.

**Decision.** Not adopted. The variant that takes most overloads away breaks voltage and fairness in more runs, and the variant that does not mends little. That one also makes a known breach larger. Its patch is in the history, with the files named here. What replaced it is in [relief-of-full-wires.md](relief-of-full-wires.md).

**The mechanism.** Commissioning gives each device nine terms for the one element above it that would lose the most vars (`commissioning/bottlenecks.py`). From them, its own sun and its own ratio, it works out the loading (`control/bottleneck.py`). All behind one element have the same terms, so they arrive at the same share with no message.
The ratio has to be in the model: a spill or a charging battery makes room, and to hold back is then unfair.

Voltage comes first: nothing is held back for 90 s, and then the vars fade over 40 s. The zone is not told. It sees a slow drift and follows it. The street above then ends at 97% in OpenDSS, and `feeders` 470204 breaks nothing.

## Measurements

Paired runs with real meters, without and with the setting. J1 and ckt7 are noons of 300 s with 620 roofs and 155 batteries, in four placements and two seeds; J1 has own and advised regulators. The `feeders` seeds were lengthened to 300 s, and only those with such an element count. The first two rows have seeds that no earlier trial had used, and other changes to the rule lie between them. The third has the pairs of the second.

| variant | pairs | element-seconds in breach | runs overloaded | runs that break voltage | runs that break fairness | bus-seconds out |
|---|---|---|---|---|---|---|
| every element with up to 50 boxes (seeds 911, 912, 881001 to 881120) | 55 | 7,550 to 1,697 | 24 to 18 | 9 to 11 | 23 to 28 | 24,320 to 23,380 |
| but not where a bus behind it would lead its zone (921, 922, 882001 to 882066) | 43 | 6,663 to 4,277 | 19 to 17 | 8 to 8 | 21 to 21 | 33,559 to 30,056 |
| **the patch:** nor where a battery lies behind it | 43 | 6,663 to 5,271 | 19 to 19 | 8 to 8 | 21 to 21 | 33,559 to 30,303 |

In the last two rows one J1 run with own taps began to break voltage and another ceased to. Those runs are chaotic, and the fall in bus-seconds is theirs, so it is no gain.

## What failed

- **Holding back where the street's own bus is the zone's highest.** The headroom left to the others hardly moves that bus, so the zone hovers at the start of a spill, and the bus is out too often (`feeders` 881116; ckt7). Giving the vars back while a bus is at the edge did not mend 881116, and made the shares unequal: ckt7's fair share fell from 0.96 to 0.83. Such streets keep their vars until the swing and the spill's lease count the loss.
- **Trunks.** With no bound on the boxes, ckt7's trunk went from 109% to 96%, but the fair share fell from 0.98 to 0.61. Its roofs are wired between two phases, so each loads two conductors, and a zone's devices were dealt different elements. One roof's sun would not stand for a trunk's under clouds either. Trunks need a claim in the plan.
- **Currents at the voltage of the opening state.** The vars lower that voltage by up to 0.05 pu, and three transformers stayed at 101%. The terms are now for 1.0 pu. Each device's own reading would make the shares unequal.

- **Batteries that assume full sun.** A battery sees none. With them held back, `feeders` 470260 became unfair, and it did not once their elements were left out.
- **A timer in each device.** In `feeders` 500043, where controllers crash at 78 s, the two roofs behind one transformer begin to hold back at different times, most likely because a restart begins the 90 s anew. The run's unfair ticks grow from 92 to 334, and its overloaded ones fall from 870 to 560. The patch still fails that test.

## Next

Put the instant at which holding back begins into the plan, as a mark, so that restarts keep it. Let batteries hear the sun of a roof beside them, as `sense/sun_news.py` does for the next phase. Then take the lost vars out of the swing of the devices that are held, and lift the two exclusions.

## Open in any variant

- An element that the sun alone fills carries 2 to 7 points more once control lowers its voltage, even with no vars behind it. Only a spill would mend that. It was the commonest overload that the first variant left.
- For such an element, the audit leaves no room between holding back too early and too late: both are at 2 points.
- The terms do not follow later changes of ratings, installations or switches. Clouds, hours and the cost of a tick were not measured.
