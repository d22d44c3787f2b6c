# Finding wrong records with a watermark

A device on record at the wrong phase reports a voltage that its zone cannot move, and works for the wrong zone. An earlier trial, judged offline, added ±3% of the vars in steps of 5 s,
with a code for each zone, and took the strongest code: 99% right. The product also has to keep its promises meanwhile.

Figures are from `benchmarks/watermark.py` and scripts around it: real meters, 300 s, the campaign's feeders with their weather, faults and radios within the brief, and 30% of records wrong unless said otherwise.
Seeds under 200 and the first seed of `wrong-phases` served for tuning.

## The signal

Steps of 0.06, taken by inverters that poll a second apart, use up fairness's 0.04. So each zone has a sine of its own, at most 0.02 of the ratio and 0.012 a second.
It goes through the ratio's table after the rule, which never sees it. An idle zone is silent on the radio, and a silent device may not push, so beacons speak meanwhile.

| change | what it did |
|---|---|
| 0.0025 pu in place of 0.0012 | 0.6% misjudged in place of about 1%, but seed 2 broke voltage. Left at 0.0012 |
| sound in the reserve too, in kW | seed 12 went from 13 misjudged of 34 to none. Most other silent zones rest at a corner of the table, where the tone has to fade |
| no kW near a ratio of 0, and 0.02 in place of 0.025 | mended seeds 18 and 41, where a battery's kW trailed after a pass of zero |
| a working zone only does more, never less | of 83 feeders with right records, 12 broke a promise before and 8 after. With no order 9 do |

The tone to both sides is the commit "Judge a watermark by each phase's mix of tones, with a tone to both sides".

## Who judges

First each controller named the loudest tone ("Try a watermark in which each controller names the loudest tone"). But a misrecorded device sounds its zone's tone on the other phase and on its own service,
and phases are coupled: on a small phase a stranger's tone can be the loudest, even with no noise. So controllers now report their answer to every tone, and the command compares them.

| of 3,033 devices in runs where all zones sounded | misjudged |
|---|---|
| the loudest tone | 119 |
| that, with each tone scaled by its mean | 97 |
| the zone whose median mix is most like its own | 40 |

On 6,559 devices, adding the unused tones at half weight took 71 to 51, and where a zone was silent 613 to 289 of 2,556: a phase shares its taps. At full weight, simulated appliances cost more (125 against 106).
A joint robust fit of the tones gained nothing over a weighted correlation, and a term for the device's own sun took 51 to 49. Both are left out.

## Fresh runs

The command asks for a repeat when a zone was hardly heard, and leaves that zone undecided. The shares are of the other runs.

| | runs | asked to repeat | right | wrong | runs that broke a promise only with it / only without |
|---|---|---|---|---|---|
| seeds 1000-1039 (1015 has no power flow) | 39 | 11 | 98.9% | 0.4% | 1 / 0 |
| 1100-1129, `fsk150` | 30 | 9 | 97.7% | 0.2% | 1 / 0 |
| 1300-1329, `fsk150`, 5% wrong | 30 | 5 | 99.8% | 0 | 0 / 1 |
| `wrong-phases`, `fsk150`, seeds 1-23 | 23 | 5 | 98.1% | 0.2% | 6 / 7 |
| `cloud:900` and `noon:900`, 5% shuffled among feeders | 4 | 0 | 99.0% | 0 | 0 / 0 |
| IEEE 8500, 1,250 devices | 1 | 0 | 100% | 0 | 0 / 0 |

Counting every run, the first three rows are 76%, 69% and 95% right. In their runs with a repeat, no device was listed wrongly, and 42 of 4,682 passed wrongly as on record.
Three more feeders were asked to repeat, with nobody misjudged: the IEEE 123 (86% decided; it has small zones between two phases), J1 in measured broken cloud (58%), and ckt7 at its limit (none).

In `run`, `fairvolt watermark --for 4m` had all 218 devices of `wrong-phases` right, with real meters, and no promise broke. Eight agents on the pilot's one-phase street each heard their zone.

## Verdicts without grounds

A second reader used it on real processes, and then counted what each mishap does in simulation. The figures above are from before these mends.

| what was wrong | cause | now |
|---|---|---|
| A host that restarted a minute before the end had 186 of 2,786 devices misjudged | In another span a controller hears other weather and other leaks between tones, and so another mix | Only those that listened within a tenth of the usual time, and for 100 s, are compared |
| With one zone of a substation named, 86 of 2,246 passed wrongly as on record | They hear it through the transformer, as its own first homes do | Nobody is borne out unless every feeder of the supply was heard. `zones.json` names supplies and feeders |
| A section that was switched onto another feeder passed as on record, in a zone that no record names | A controller listens as one of its present zone | Both zones count as not heard |
| One misrecorded device that was a zone by itself left a whole feeder undecided | It is its zone's usual mix | Zones of under five are no rivals |
| With every record right, 2 of 1,960 were listed | A home at the busbar hears the strongest feeder best | It must hear that tone clearly better than any other zone does |
| With a feeder parted into two zones, 7 were | Neighbors at the border hear the same | Nobody is listed between zones that share a feeder |

For silent feeders, thresholds were tried first. The strictest, 0.9 of the expected answer and 1.3 times that of the zone's first home, still passed a ninth of the wrong ones, and lost a seventh of the right.
A record must now have 0.7 of its expected answer in any case, which took 7 errors to 2 in 2,988 verdicts and cost 9 right ones.

Seeds 2200 to 2269 served for no tuning: 51 runs with 4,436 devices, of which 3% or 30% were moved, with real meters.

| before / after | right | passed wrongly | listed wrongly |
|---|---|---|---|
| undisturbed, but for the campaign's faults | 3,765 / 3,422 | 18 / 5 | 4 / 3 |
| a host of three is killed | 3,691 / 2,516 | 24 / 9 | 23 / 1 |
| resumed after 2 minutes | 3,378 / 2,810 | 20 / 4 | 6 / 2 |

## Limits

- In a small zone, many wrong records carry its tone onto another phase. Most errors that are left come from that.
- A substation with a feeder that has under five devices gets its list, but no record there is ever borne out.
- Beside own regulators a tone can still tip a zone into droop (seed 124).
- Simulated homes have no appliances. Steps of 0.004 pu and a random walk, added to the traces, doubled the errors.
