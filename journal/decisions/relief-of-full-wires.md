# Relief of full lines and transformers, with a meter or without

**Problem.** The common ratio asks vars of every device. They kept a service transformer at 115% and ckt7's trunk at 109% for as long as the sun shone. A [first trial](vars-and-full-wires.md), in which each device worked its share out alone, had to leave out batteries, trunks and streets that lead their zone. And nothing could protect an element that the sun itself overloads.

**Decision.** One mechanism serves both. Whoever knows the loading, a meter or else each device by an estimate, claims *bars*: the ends of the ratio table that those behind the element may not use. Claims merge by maximum, for a knot of zone time. The maximum gives equal shares whatever each has read, a restarted controller hears its bars again, and a meter is only a better estimate: it supplies what the model lacks. `docs/wires.md` has the results.

The corridor's frame is 97 of 99 bytes, and a zone can have a hundred claiming transformers. So claims are mail, among the radios on a tree around each element. They are stepped in NumPy, for the few rows that have a duty.

## What each part gains

All with real meters, in pairs. J1 with own regulators is chaotic, so a difference of one run is nothing.

| part | without | with |
|---|---|---|
| The lost vars leave the swing of the devices behind (12 J1 noons; 6 of ckt7) | 29,045 and 1,696 bus-seconds; voltage broken in 7 of J1's | 21,041 and 1,647; in 6. With no relief at all: 34,335 and 1,929; in 7 |
| Vars are lent back to a bus that is out (20 J1 noons; measured before the bound of 10 s) | voltage broken in 6, for 139 ticks | in 4, for 31 ticks. With no relief: in 1, for 6. On 12 fresh noons, 1 against 2 with no relief |
| An estimate waits until about 125 s, and does not begin at once | 12 pinned runs of the tests broke something new | 6, when it landed |
| The voltage with no control comes from the regulators' own settings, also beside members | J1 with members overloaded 4 elements with a ratio of 0 | none, for 0.2 kWh of sun in a noon |
| A meter does not let go during a steep ramp, and bars outlast three silent rounds (3 placements, members) | back to 107 to 121% after 90 s | 99% at most |
| A meter keeps a bar on kW under its zone's spill (2 seeds, own taps) | later peaks of 170% and 141% | 141% and 139% |
| Bars end at once below 92% | a spill outlasted the load that took its sun by 10 s | by 2 s |

## What failed

- **Claiming ahead for the vars that are about to go,** as for a sunrise. On J1 it gave 34,349 bus-seconds against 29,045, and one more drawn feeder broke voltage.
- **Turning a barred droop into a spill.** Voltage broke in 7 of 20 J1 noons against 6. Droop is too slow either way; what helps is the vars themselves, at once.
- **Other speeds.** With all vars gone in 50, 60 or 100 s, 52 pairs of drawn feeders hardly differ. At 50 and at 100 s one pinned run each broke voltage, and at 60 s none did, so that was taken.
- **A wait before passing a claim on that grew with the round.** A trunk's claims then took longer than a round to cross, and its shares were unequal.
- **Rounds of each zone's own length on one element.** The quickest zone spilled 91% and the others 17%.
- **Telling who is behind an element by sensitivity alone.** Loads answer the voltage, so every device seems to load an element that has none behind it. The tree decides, and sensitivity only tells the phase.

## What no design can do without a meter

Take two noons that differ only in the load behind one transformer: a quarter of the peak, or all of it. The vars take it over 101% in the first, and to under 90% in the second. The devices there read voltages that differ by the load's drop across the transformer, some 0.005 pu, which a meter's error or a load elsewhere explains as well. They must act alike, so promise 6 breaks in one noon or promise 3 in the other. Harm comes first. So the audit also excuses a device if the element would be over 90% at a quarter of the load, and only if it has no meter.

The same holds for a PV system that is recorded on another transformer. That got no excuse: each of the 5 elements that `as-built` seeds 886001 to 886100 still overload has such a stranger behind it.

An element that the sun alone fills *can* be helped: a spill of a few percent makes up for the lower voltage. The audit used to excuse that only beyond 2 points, which is where the harm begins. It now follows the promise's 90%, and keeps the 2 points for an element that its load fills.

## The audit's other verdicts

A device that is held counts as at its limit, so a group of such devices is rightly short of capacity. The what-if of a conflict still counts barred vars as available. No run showed a wrong verdict from that, and it was not changed.

## Costs

- The tick, on one core, in the mean: 0.15 ms of 1.3 on J1, 0.5 of 1.6 with ckt7's trunk, and 0.7 of 3.5 with 740 meters. One tick in a hundred takes 3, 5 and 14 ms. A fleet with no bottleneck has no such layer.
- Commissioning J1 takes 0.53 s for 0.40, and 3.8 s for 1.0 with 740 meters. The settings grow by 160 bytes.
- An hour of broken cloud, one seed each: ckt7 lost its overloads, and its fair share fell from 0.996 to 0.906. J1 with own taps lost them too, but had 3,212 bus-seconds out against 1,085. Both were measured before vars were lent back.
- J1 with its solar doubled and own taps swings with or without meters: 43,711 bus-seconds in three placements with them, and 34,987 with no relief.

## Next

Trace the unfair ticks of a trunk under clouds, where the brightest roof speaks for all. Let a meter learn its zone's own spill, so that a zone that has given up does not pass for room. Use a survey's phases in the estimate.

Of the results in the manual, only the first row and ckt7's were measured after vars were lent back. The 31 drawn feeders with the most duties were run again then, and were no worse in any count of runs.

## What it costs the air

A test of `validate`'s prediction found this. On ckt7 with 400 roofs and 100 batteries, under the cloud that `import` writes, the busiest place went from 17.3% to 22.1% of `fsk150`, and its worst second from 37% to 101%.
The longest spell where capacity suffices stayed at 3.5 s. Every device claims as a round begins, which is the likely cause of that second. Spreading the first claims over the round has not been tried.

## Lending was taken out again

With it, the longest spell of the IEEE 8500's noon step was 45.7 s, where its test allows 30. That test passes without lending, and with no relief. The cause is not traced.
So relief again breaks voltage in 6 of J1's 20 noons above, and seed 500043 is unfair for 567 ticks. [The patch](relief-of-full-wires-lending.patch) is kept.
