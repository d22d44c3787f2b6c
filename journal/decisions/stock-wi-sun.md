# Stock Wi-SUN

**Problem.** On `wisun150`, 27 of 36 reference runs were unfair, and the worst place asked for up to 84% of the air. The aim was every promise on under half of it.
**The air is now near that aim, and fairness is not.** Unless said otherwise, figures are of single substations of Harrowmere with real meters.

## The roofline

A frame is 87 bytes of headers and about 29 of ours, so it takes 6.2 ms. An opening of 255 ms holds 41 of them, and half of it 20. A frame with no payload would save only a quarter.

Hidden radios bind long before that. A sender senses one range, and a frame that has come a whole range is drowned from 2.35. Where the feeders meet, at a load of 45%:

| length of the link, in ranges | under 0.3 | 0.45 | 0.65 | 0.85 | 0.95 |
|---|---|---|---|---|---|
| frames understood, with the radio's own 20% loss | 0.78 | 0.63 | 0.32 | 0.13 | 0.09 |

So a radio there hears 3 to 5 frames a second at any load from 30% to 75%. It falls back if two openings running bring it nothing, and if it was pushing its bus away from 1.0 pu, that second is a breach.
With 4.3 evenly spaced frames a second, the odds are about 1 in 20,000 for each opening. A substation's `cloud` has some 5,000 such chances among radios that share no luck, so a quarter of its runs would break, and two thirds of Harrowmere's.
That is an estimate, and the best plans that I found do worse than it. **Rates alone cannot keep promise 3 on this channel as it is modelled.**

## What was built

Collisions passed for deaths. A radio that missed some far beacons mourned them, served as a bridge for 200 spells, and so caused more collisions: at the worst place volunteers grew to a third of all frames.

- The survey finds each beacon's rate by a model of the collisions (`commissioning/beacon_rates.py`). It weighs lapses and the time for news to cross each zone, under a cap of a third of the air. It takes 0.5 s for a substation.
- A beacon keeps that gap with no jitter. Other news rides on its next frame, and urgent news is paid from its budget.
- A bridge lasts 3 spells, a beacon must be heard in two spells before it can be mourned, and nobody hails at a lapse.

Other channels keep their own survey.

| step, at `noon` | worst place | to fair, s | runs unfair |
|---|---|---|---|
| before | 72% | 24.2 | 2 of 12 |
| rates planned for company alone (one seed) | 67% | 29.6 | |
| no bridges, and a firmer cap (one seed) | 57% | 30.8 | |
| volunteers only below two beacons | 49% | 28.3 | 5 of 8 |
| a calibrated model, and a cap of 30% | 44% | 28.2 | 5 of 12 |
| the time to cross each zone is in the plan | 42% | 25.9 | 1 of 12 |
| more company, and a cap of 33% | 46% | 26.5 | 3 of 12 |
| urgent news goes on in the same opening, with more company still and brief bridges (other seeds from here on) | 48% | 27.4 | 4 of 12 |
| weak links count for their tails | 48% | 23.4 | 1 of 12 |

## Results

The whole reference scenarios, with real meters, on the fresh seeds 9701 to 9703. Each cell is before, then after. No run broke another promise. The dense suburb is a substation on a tenth of the land, with four seeds.

| | runs unfair | worst place, highest run | median place | to fair, s, mean |
|---|---|---|---|---|
| `cloud` | 3, 3 | 54%, 46% | 24%, 26% | 2.3, 2.9 |
| `noon` | 2, 1 | 80%, 51% | 29%, 31% | 30.5, 27.5 |
| `split` | 3, 0 | 79%, 56% | 31%, 32% | 33.5, 24.7 |
| `short` | 3, 3 | 57%, 47% | 24%, 27% | 25.8, 17.3 |
| `crashes` | 3, 3 | 54%, 45% | 24%, 26% | 21.3, 25.7 |
| `big-zone` | 0, 0 | 37%, 45% | 23%, 26% | 11.8, 11.6 |
| dense suburb, `noon` | 0, 0 | 75%, 54% | 37%, 35% | 17.1, 15.2 |
| dense suburb, `cloud` | 0, 0 | 45%, 42% | 25%, 26% | 0, 0 |

Of 240 `brief` seeds, 20 broke before and 20 at a late step of this work. Four runs on `fsk150` gave the same figures before and after.

## What failed

- **More air.** With a cap of 60%, before the model was calibrated, `noon` took 54 s to be fair, and `cloud` had no fewer lapses.
- **Plain ALOHA as the model.** It overrated links of 0.55 to 0.95 ranges by a fifth to two thirds, since weak rivals add up. A vulnerable time of three frames fits.
- **Company from those that heard little.** A radio has no time to ask, but its neighbors have lost the same frames. So a few of those that had heard one frame or none spoke in the next opening. Breaches by lapse went from 19 to 11 in 24 clouds, and those by late news from 6 to 15.
  By my estimate a quarter of the openings there are that poor, so no budget lasts. Answering only empty ones gave 10 against 11.
- **Lasting bridges where zones do not meet.** In a dense suburb the volunteers at the worst place went from 2 frames a second to 29 within ten minutes.
- **A longer horizon.** At 1.3 times it cost 10% more kvarh, and mended no cloud. At 0.7 times plans came late.
- **One early heartbeat after a loss of beacons, in place of seven.** The rise at 60% loss fell to 2%, but with 55% of the hosts dead a zone took 40 s to be fair, against 36.5.
- **Beacons that never rest,** so that an idle zone keeps an acting one company: 14 of 24 clouds broke, against 16.

## Left

- **Loss still raises traffic:** 7% more messages at 60% than at 20% in a dense suburb.
- **With 55% of the hosts dead,** 20 of 24 runs of `noon:2850` are late to be fair, and 23 were before.
- **One packet for several zones** would about double the news for 1.45 times the air. It needs radios that relay for zones which they do not touch, and does nothing for lapses.
- **Unicast.** A real Wi-SUN radio spends the other three quarters of its time on acknowledged, hopping unicast, which the model leaves out. A radio that has missed one opening could then ask a neighbor, and have its answer in time. That is the likeliest way to keep promise 3, and it is a change to the model.
- The sections' frames of member regulators are not in the plan.
