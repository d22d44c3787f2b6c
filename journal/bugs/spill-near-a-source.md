# Spilling for a bus near a source

**Problem.** The IEEE 34's source stands at 1.05 pu. Its bus 808 moves 0.009 pu for all of its zone's vars, which is too much to count as held, and needs some of the sun too.
So promise 2 demands a spill, and promise 6 forbids more than 5% once the bus would be in band without it. Five percent moves that bus by 0.0003 pu.
In broken cloud the rule broke fairness in 7 of 8 seeds and voltage in 6 with members, and did harm with own regulators.

## Causes

| seen in the record | cause | now |
|---|---|---|
| The ratio swung between -1 and -2 for two minutes | A lane scaled the spill's swing by its own roof's sun. Under a cloud of its own it underrated the zone threefold, and it lets go of twice its slack. | It takes the mean of its sun and the brightest that it has lately seen. |
| A spill of 5 to 8% stayed, with the bus at 1.0495 pu unaided | The rule's fixed 0.0003 pu of room is 5% of the sun here. | A lane whose spill moves it under 0.02 pu does without that room. |
| A needless spill of 18% took 35 s to end | Each round keeps 70% and takes 9 s, and levels round up. | On a regulated feeder each round drops 15% of the sun on top. |
| A lane took its spill for needed | Its swing is that of all phases together, up to twice its own zone's. | Commissioning tells it the share that it owes to the others. |
| "Reserve spent in vain" at noon | In part the audit: it looked once in 10 s, and blamed a reserve that another bus had needed 5 s before. | It counts 10 s from the last need, as the independent check does. |

## Options

Own regulators, where every fault showed. Two to four seeds of broken cloud, and four to ten of noon.

| option | result |
|---|---|
| Let go of the slack once, not twice | harm |
| The same, and its own sun | harm, late voltage, and 409 unfair ticks |
| Keep 35% a round, not 70% | rang at noon between -1.3 and -2 |
| Let go faster the longer the slack lasts | rang at noon; when bounded, no better than without |
| Credit nothing for the first 0.0003 pu of a spill | no harm in cloud, but out of band too often in 3 of 4 |
| Withdraw by a reset, as wide zones do | unfair |
| Keep the usual room | harm in 3 of 4, and 17% more curtailed |
| **All four changes above** | every promise in 14 of 14 |

On fresh seeds there was no harm, but 4 of 10 in broken cloud and 1 of 10 at noon missed voltage or fairness, for under 3 s each. With members all 30 runs kept every promise.

## What it costs

With members the spill is 9% of the sun in broken cloud and 13% at noon. A common ratio cannot spill much less: the bus rides within 0.001 pu of its limit.
With own regulators it is 5% in broken cloud, probably because the other zones then absorb too. To ask them for that would be a consensus across zones, and was not tried.
`ieee1547` spills next to nothing, and leaves those customers out of band throughout. The cure is a lower source.

## In the weaker sun of a whole day

A day with members had 24 needless spills. In weak sun all of the zone's spill moves bus 808 by 0.003 pu, so the 0.0007 pu between the aim and the limit cost a quarter of the sun.
Five percent is then 0.00015 pu, less than the sensor's noise. And a bus that stays out for 4 s asks for 0.003 pu more, which is all of the sun.

Each run is six minutes of broken cloud between 9 and 14 h, with members. Runs that broke a promise:

| | 36 seeds that we worked on: harm, voltage, fairness | 48 fresh ones | kWh curtailed in those |
|---|---|---|---|
| before | 5, 0, 0 | 9, 0, 0 | 125 |
| In a spill, keep only the room that 2.5% of the sun buys, plus the noise ("Keep less room in a spill for a bus near a source") | 4, 0, 0 | 7, 0, 1 | 113 |
| and never take the swing for belied | 0, 10, 1 | | |
| and never drop a spill at once | 4, 1, 1 | 5, 5, 2 | 109 |
| that, with the room given up as a step ("Try never dropping a feeble lane's spill at once") | 3, 0, 2 | 4, 4, 1 | 106 |
| that, with the reading smoothed over 3 s | 1, 3, 2 | | |
| and less haste in a long spell | 1, 4, 2 | | |
| and a third of the noise as room | 0, 6, 5 | | |

The first cut the needless spills of all 84 from 29 to 19. But it left a bus out too often in campaign seed 470206, and the window that had shown the harm had two spills for one.
Every further step traded more harm for a bus that is out too often. None was kept, and the issue stays open.
With real meters the first changes next to nothing: 12 of the 36 do harm and 28 are unfair, with it or without. Beside own regulators it put the bus out too often in 12 against 8.
