# Agents on a network with broadcast

## Problem
An agent sent each frame to each neighbor apart, under 46 bytes of header, and overheard nobody. It also greeted every neighbor twice a second for its
first 8 s, and afterwards any that was quiet for a second. By calculation that is 15% of `fsk150` for each box that starts, and 3% at rest.

## Options
| option | |
|---|---|
| Broadcast frames, and keep the links for mail | The greetings stay, and nobody overhears the calls on which the shared budget rests. Not built. |
| Guard against replays by wall clocks alone | Boxes that boot after a storm with no time would never catch up. Not built. |
| Prove every box in range by an echo | 78 boxes would need about 1,000 greetings. Calculated. |
| **An echo for neighbors, clocks for strangers' frames, and an echo where clocks differ** | Two greetings for a pair, twelve pairs to a greeting, and none afterwards. |

The links also made a neighbor listen to one twin at a time. Safety never rested on that: the registry's drills deliver to both. A box that hears
another start of itself, or an echo meant for one, checks its copies, and a witness of the later start refuses them.

## Wrong guess
I first refused a scenario with a channel and no `--broadcast`. But a channel in a scenario says little of the boxes' network, so such boxes are
commissioned for plain links, with a warning.
