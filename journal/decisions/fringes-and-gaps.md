# Fringes and gaps of a crowd

**Problem.** After [the lean protocol](lean-protocol.md), `noon` on `fsk150` needed up to 7.4 s to be fair, 2 runs of 120 were unfair on `fsk50`, and 91 on `wisun150`.
Unless said otherwise, figures are of single substations of Harrowmere, which have the full density.

## A false roll call

I expected a slow flood. But every slow zone was fair after 2 s, and then flooded again 3 s after the shock, to a ratio of -1.
A radio just outside a crowd expects all its neighbors to pass news on. Those in the crowd do not, so it took its zone to be in pieces. Its test for a dead ward assumed the same.
The survey now tells it that a crowd is near. The longest time to fair of 24 seeds went from 9.0 to 5.5 s.

## Unfairness on slow channels is fallback

I expected late plans on `wisun150`. In `cloud`, all devices had the same plan at every tick; it already looks 20 to 48 s ahead.
What breaks fairness is one device that hears only collisions for 2 s, which is two openings of that channel. It must then stop pushing its bus away from 1.0 pu, and one tick of that is a breach.
Such devices stand at a crowd's fringe: they hear 2 to 5 frames a second, mostly from afar, and 15 to 40 more that they cannot hear drown those.

| lapses while a zone acts, mean of 4 runs | `cloud`, `wisun150` | `noon`, `wisun150` | `cloud`, `fsk50` | `noon`, `fsk50` |
|---|---|---|---|---|
| before | 62 | 51 | 1.2 | 5.2 |
| a radio in a crowd asks once, at odds that fall with the crowd's size | 47 | 46 | 1.5 | 0.8 |
| the survey adds beacons until a model of collisions gives each radio odds of 1 in 1,000 | 22 | 17 | 0 | 1.2 |
| both | 18 | 12 | 0.2 | 0 |
| both, and it asks after 1.05 s in place of 1.3 where hops are slow | 13 | | | |

At `noon` a few devices near the substation heard other zones well, and their own not for 20 s. The same cover, for a radio's own zone within 8 s, took the unfair runs from 3 of 8 to none.

**What failed.** More beacons drown each other. For odds of 1 in 60,000 the worst place in `cloud` went from 38% to 53%, with 13 lapses left, and plans began to come late. For 1 in a million it was 73%, and 11.
Asking after 0.85 s, or at four times the odds, also made plans late and saved a tenth of the lapses.
Only one opening of `wisun150` is sure to fall within 2 s. A survey that counts on one took `cloud:950` from 4 unfair runs of 6 to none, at 52% of the air for 31%, and 100 generated scenarios from 11 to 6.
But two spells grew from 4.4 to 10.2 s and from 11 to 15.1 s, and voltage comes first. Beacons that spoke up to twice as often left 3 of the 6 unfair.

`cloud` needs about 30 times fewer lapses still, so `validate` warns on such a channel.
Not tried: to count a garbled frame as hearing. That would end these lapses, but an agent gets no such news through UDP, so only simulated controllers would gain.

## Behind a cut

In `split`, three radios are left with only beacons 1,400 m away, and spend their budgets in the shock. A radio that has lost its beacons now asks for company at its first lapse: 3 unfair runs of 24 on `fsk50` became 1.
To serve as a beacon itself once its budget is spent left 1, and was dropped.

## Results at full size

The six reference scenarios, on fresh seeds from 4301:

- `noon` on `fsk150` with ideal meters is fair within 4.8 s on ten seeds, with the worst place at 17%.
- On `fsk50`, 1 run of 120 is unfair, in `split`.
- On `wisun150` with real meters, 12 of 18 are, and none breaks another promise. The worst place has up to a tenth of the air more than before.

The asks cost traffic under loss. On `fsk50`, 60% loss brings 5% more frames than 20% does, where it brought 2%. On `fsk150` it brings 9% fewer.

## With no channel, loss still raises traffic

Frames a second in a zone of 300 that absorbs, at 20% and at 60% loss. The rise is asks, their answers and volunteers. In a spill, calls to wards triple too.

| | 20% | 60% | in a spill | fair at 60% |
|---|---|---|---|---|
| as it is | 176 | 250 | +43% | 89% |
| each ask or answer takes the place of passing on one planned change | 180 | 224 | +27% | 89% |
| radios estimate the loss, and wait longer before they volunteer | 175 | 244 | +42% | 89% |
| that, and no asks above 30% loss | 175 | 199 | +44% | 84% |
| all three | 177 | 188 | +24% | 85% |

News that is not passed on comes back as corrections. Heartbeats are too few to trade, since news resets them. None is flat, and all that come near it cost fairness: in a spill at 20% loss, 79% of the time against 85%.
So none was kept. The last is the commit "Try to hold traffic flat under loss with no channel".
