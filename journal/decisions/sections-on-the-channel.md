# Sections' frames on a shared channel

## Problem
Every radio passed on every section's news, in 88 bytes. With the rule already lean, the IEEE 8500's noon on `fsk150` asked for 199% of the air, and a zone never became fair.

## What each step gained
A section is given to the rule's sender as a zone of its own, with its own backbones, and packed by the same codec. Noon, seed 1:

| | sections' frames | worst place | fair after |
|---|---|---|---|
| before | 168,000 of 88 bytes | 199% | never |
| beacons, suppression and packing | 48,000 of 49 | 51% | 23.0 s |
| a quarter of the heartbeats, and beacons that slow down sooner | 32,000 of 49 | 38% | 22.9 s |

After the first step, 28% of the frames were heartbeats and 33% beacons with no news. Zones are now fair for 83% of the run, as with no channel.

A stranger in the same section may bear out a reading: a false one still counts only for its allowance beyond a true one. Only listed neighbors answer an ask.

## What failed: one sender for links too
On 30 generated feeders with members and no channel (seeds 910001 on), the same two broke with either sender. But on the IEEE 8500 with unequal legs and 750
devices, a cloud broke the voltage in 3 seeds of 3 against 1, and generated feeder 407031 had spells of 8.2 to 11.2 s against 7.2 to 8.4. I guessed that news was too slow.
Making it urgent near the band's edge mended neither, and making all of it urgent took 407031 to 13.5 s, on 60% more messages. The cause was not found, so links keep their
own timing. To try again, let `_sending` in `steppers/layer.py` always return `ChannelSending`.

## A gap in the mesh
On the first fresh seed, 201, zone B was unfair for half a second, with either kind of meter. 435 of its devices hang on one hop of 1,430 m, which has 3 dB in hand, so
almost any frame within reach drowns it. Two beacons on each side spoke once or twice a second, and a claim took over 3 s to cross. The survey had counted 16 links there, and called the mesh dense.
Beacons whose links across a gap are all that long now speak three times as often: 14 of the 8500's 196, and 20 of Harrowmere's 1,441. Seeds 201 to 203 then kept every promise.

Slowing the sections 2.5 times more took the worst place from 40% to 30%, but noon's spells from 2.4 to 2.7 s to 3.0 to 4.5 s, so they stay.

## Beside a rule with no radio
Packing and overhearing followed the rule, so beside `none`, `ieee1547` or `local` the sections had neither, though their beacons were planned for both. That handicapped the rivals in every comparison with members.
The 8500's noon under `none` asked for 86% of the air, with a spell of 99 s. Sections are now always packed, and overheard if the rule has nothing to say: 24%, and 9.6 s. Beside `ratio` and `average` the radio now overhears too, and the rule is given only its neighbors' frames.
