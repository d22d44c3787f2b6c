# Relief of full lines and transformers, with a meter or without

**Problem.** The common ratio asks vars of every device. They kept a service transformer at 115% and ckt7's trunk at 109% for as long as the sun shone. A [first trial](vars-and-full-wires.md), in which each device worked its share out alone, had to leave out batteries, trunks and streets that lead their zone. And nothing could protect an element that the sun itself overloads.

**Decision.** One mechanism serves both. Whoever knows the loading, a meter or else each device by an estimate, claims *bars*: the ends of the ratio table that those behind the element may not use. Claims merge by maximum, for a knot of zone time. The maximum gives equal shares whatever each has read, a restarted controller hears its bars again, and a meter is only a better estimate: it supplies what the model lacks. `docs/wires.md` has the results. The sections up to the costs are of the first version.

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

Take two noons that differ only in the load behind one transformer: a quarter of the peak, or all of it. The vars take it over 101% in the first, and to under 90% in the second. The devices there read voltages that differ by the load's drop across the transformer, some 0.005 pu, which a meter's error or a load elsewhere explains as well. In the tests' village, with a transformer of 25 kVA and a peak load of 8 kW, the same ratio of -1 gives 106% and 91%, and readings of 1.0191 and 1.0168 pu. That gap is a quarter of the error that a meter may have. A fixed error could be learned at night only against a known load, and a step of its own vars shows a device the impedance, not the load. They must act alike, so promise 6 breaks in one noon or promise 3 in the other. Harm comes first. So the audit also excuses a device if the element would be over 90% at a quarter of the load, and only if it has no meter.

**That excuse was withdrawn.** A reader who had not written it held it against the promise, which excuses a device only if *the record* shows the element over 90%. A quarter of the load is not in the record. The noons above do not show the need either, since 91% is excused as it is; with a load of 12 kW the same ratio gives 84%.
The argument that no design can tell such noons apart may hold, but the excuse also covered exact meters and every load. So the audit now calls those vars unfair, and a test pins the 12 kW case.
To drop the 2 points for an element that its load fills, as the promise's words would allow, was tried too. It excused a battery that gave nothing beside a sagging shop, so that stricter term stays.

The same holds for a PV system that is recorded on another transformer. That got no excuse: each of the 5 elements that `as-built` seeds 886001 to 886100 still overload has such a stranger behind it.
In all four seeds the sun alone already fills the element, to between 103% and 140%, and the stranger's own vars do much of the rest. It cannot know where it is. With its bus and zone put right, none of the four has an overload. A margin for one stranger, some 30 points of a 25 kVA transformer, would break promise 3 everywhere else.
Of seeds 889001 to 889200, lengthened to 300 s and without hours, 3 overload an element. Each such element has a stranger too.

An element that the sun alone fills *can* be helped: a spill of a few percent makes up for the lower voltage. The audit used to excuse that only beyond 2 points, which is where the harm begins. It now follows the promise's 90%, and keeps the 2 points for an element that its load fills.

## The audit's other verdicts

A device that is held counts as at its limit, so a group of such devices is rightly short of capacity. The what-if of a conflict still counts barred vars as available. No run showed a wrong verdict from that, and it was not changed.

## Costs

- The tick, on one core, in the mean: 0.15 ms of 1.3 on J1, 0.5 of 1.6 with ckt7's trunk, and 0.7 of 3.5 with 740 meters. One tick in a hundred takes 3, 5 and 14 ms. A fleet with no bottleneck has no such layer.
- Commissioning J1 takes 0.53 s for 0.40, and 3.8 s for 1.0 with 740 meters. The settings grow by 160 bytes.
- An hour of broken cloud, one seed each: ckt7 lost its overloads, and its fair share fell from 0.996 to 0.906. J1 with own taps lost them too, but had 3,212 bus-seconds out against 1,085. Both were measured before vars were lent back.
- J1 with its solar doubled and own taps swings with or without meters: 43,711 bus-seconds in three placements with them, and 34,987 with no relief.

## What it first cost the air

On ckt7 with 400 roofs and 100 batteries, under the cloud that `import` writes, the busiest place went from 17.3% to 22.1% of `fsk150`, and its worst second from 37% to 101%.
We took that for all devices claiming at once. But those bars should not have been there at all. The zone was injecting at full load, with customers at 0.91 pu, and the estimate still counted the leading vars of the capacitors at a light load. The bars pushed customers out for 1,023 ticks. A zone that injects now counts no leading vars of the load, and that run is the same as with no relief.

## Lending was taken out again

[A first way](relief-of-full-wires-lending.patch) to lend barred vars to a bus that is out made the longest spell of the IEEE 8500's noon step 45.7 s, where its test allows 30.
Lending was not the cause. No bar in that run is over 0.01. One bus has two spells of 22 s, with just over 2 s between them at 0.0001 pu inside the band. The second begins when its zone's bridge ends a spill. A change of 0.00007 pu joins the two, and a second design of lending did the same.

The 6 of 20 J1 noons that broke voltage, against 1 with no relief, did not repeat either. On seeds 201 to 224, on `fsk150`, it was 6 with the first relief and 8 with none. On seeds 401 to 420 it is 9 with today's, 8 with the first and 7 with none. So most of those breaches come from the taps. Relief does add to the time out: devices behind bottlenecks were high for 1,080 s against 664.

## Paying the costs back

A device whose vars are barred has a dead zone: its droop does nothing until it has become a spill. So it winds up, to -1.6 in one trace, and then rings. J1's island was out too often for 146 ticks by that.

| change | without | with |
|---|---|---|
| A pressed bus has its vars back, and its zone is told what it would be without them. It aims at 1.0485 pu, where droop rests | the island: 146 ticks; 37 if it aims at the limit itself | 0 |
| The zone is asked ahead of time for a service's vars, where taps do not ratchet | unfair ticks: 633 in seed 500043, and 114 in 407015 | 270 and 76. The first rings with half its swing, and gave 270 to 735 over small changes; it now has 629 |
| A service's vars never go faster than in 36 s | 621 in 500043; 3,562 in 888030 | 399; 3,264 |
| A device that spills for its own bus holds its meter's bars (doubled J1, own taps, seeds 111 and 112) | 667 and 537 element-seconds over 101%, later peaks of 126% and 147% | 49 and 77; 109% and 126% |
| Radios wake when a bar on kW is planned (12 seeds of the village) | fairness broken in 5, by silence in the one that was traced; in 3 with the first relief | in 2 |
| A meter's bars outlast it while a light load would need them | back to 130%, and a silent court moves | 97% |
| A trunk's devices claim by turns, in rounds of 15 s or more, and renew every third round (8 noons of ckt7) | airtime 35%, worst second 219% | 24%, 128%; 27% if they renew in every round |
| The same on the IEEE 123 with members and seven bottlenecks | 79%; with no relief 19% | 30%; `validate` says 34% |
| A trunk's patience counts the room within a round | the IEEE 8500 claimed 6 s after the sun's step | it can wait a round longer. That also drew its silences anew: 0.088% for 0.103%, where the limit is 0.1% and no relief has 0.095% |

`validate` counts 0.5 letters a round for each radio of a full trunk, and 1.5 for other elements. Three runs with trunks gave 0.2 to 0.6, and two of J1 gave 1.0 and 1.4. It knows no ratio, so it takes a zone near the top of the band to use all its vars.
On three fresh noons of ckt7 it says 13 to 17%, for a real 17 to 35%. What it misses there is mostly the rule's own frames, where a zone rings in a spill.

The audit had a gap. In the reserve the table leaves the vars no tolerance, but a device was excused only once it withheld 2% of them. That was the one unfair tick of seed 850008, behind a transformer at 124%.

### What failed this time

- **Lending what droop adds, and no more** ([patch](relief-of-full-wires-by-push.patch)). Droop is paced for a whole zone, so it was far too slow: the island had 140 ticks.
- **Going by a ratio that leaves out a device's recent droop.** It changed nothing behind services. On ckt7 it gave 928 bus-seconds against 830.
- **Asking ahead on J1,** once more: 30,931 bus-seconds in 25 noons against 22,833. More vars wind its taps up.
- **Asking ahead, or easing, on a trunk.** The weak zone spills, the spill makes room, the vars come back and end the spill, and their slow return begins it again. Easing gave 1,202 bus-seconds against 928.
- **Letting only the tree pass a trunk's claims on.** It saves two fifths of the letters, but three lost in a row leave a whole branch without the claim: 2,413 unfair ticks against 14 in one cloudy run.
- **Opening a round only when one's need has fallen.** It came too late for the others' answers to cross, and gained nothing.
- **Holding bars until the loading is 3 points lower.** Hardly anything changed in 42 drawn feeders.

## Next

- Seed 442071 is still unfair for 44 ticks. Its zone rests at -1 with a bus at 1.0495 pu, which may not ask for a spill ahead of time. Any drift of 0.0002 pu would do the same.
- A trunk's letters keep to the listed links, though all in range receive them. If strangers could take them, a claim would need some ten letters and not 500, and would not die on a chain of 24 hops. They would have to be proven first, since they can curtail.
- A trunk under clouds needs the mean sun of its roofs, which no device knows.
- Follow retirements and cuts in the estimate.
