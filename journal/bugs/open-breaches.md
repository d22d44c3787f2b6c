# Breaches that random runs found, and that are still open

**How it showed.** Of several hundred random runs with cuts, silences, wrong gains and wrong swings, these 22 broke a promise and had no test.
Each was run again on 69015c7 and on 73b29c0, under that commit's own audit. The public feeders and 495043 have regulators on their own settings, if any.

| seed | run | broke | at 73b29c0 | pinned |
|---|---|---|---|---|
| 494090 | ckt7, a step of load, slow inverters and radio | pushed out (0.928 pu, 0.950 with no control) | the same | with neither fault |
| 494062 | ckt7, heavy noon, half the swing | pushed out (0.940 pu) | the same | no |
| 493009 | far end silent, source rising to 1.088 pu | pushed out (436 ticks), late, conflict, unfair | pushed out (38), late, conflict | yes |
| 494030 | IEEE 34, steady, half the swing | needless spill (69% of the sun) | the same | yes |
| 494085 | IEEE 34, cloud and cut, twice the swing | needless spill (12%), late | those, not at limit, unfair | the spill |
| 493041 | silent slow inverters, source falls | needless spill (10%), out too often, oscillates | no spill | yes |
| 495043 | generated feeder, biased sensor, one-way cut | needless spill (21%), unfair | no spill | yes |
| 494127 | IEEE 34, evening, slow inverters, crash | not at limit | kept | with other devices crashing |
| 494057 | J1, a step of load, half the swing | late, unfair | those, pushed out, out too often | yes |
| 497232 | conflict with growing load | conflict | kept | yes |
| 493093 | silence, twice the swing | out too often, oscillates | late, out too often | yes |
| 491021 | silence, slow inverters, one with a gain of 0.3 | oscillates | kept | yes |
| 492046 | deep spill, one-way cut | oscillates, unfair (302 ticks) | unfair (21), too often silent | yes |
| 492027 | the same | unfair | oscillates | no |
| 491038 | restart, two inverters with a gain of 1.5 | unfair (20 ticks) | kept | yes |
| 497017 | three of ten silent, source steps | unfair (2) | kept | yes |
| 493060 | three of ten silent, source drifts | unfair (9) | kept | no |
| 497222 | conflict with growing load | unfair (104) | kept | yes |
| 490224 | conflict, one-way cut | unfair (203) | kept | yes |
| 497100 | drift, quicker radio, a wrong clock | unfair (2) | kept | yes |
| 494014 | IEEE 34, noon, crash | late, not at limit, unfair | late, reserve spent in vain | no |
| 494039 | IEEE 34, rising sun, crash | late, reserve spent in vain, unfair | not unfair | no |

The runs were chosen because they fail, so the table says nothing of how often the rule does, nor of the runs that the same fixes mended.

**Causes.** Mostly not traced, and no fix was tried. 494030 and 495043 are [traced, and spill no more](spills-beside-own-taps.md). The runs on ckt7 were [the pull on another phase](harm-at-the-limit.md).

**Mended since.** In 491038 a restarted lane took the first plan that it heard for a change that had yet to arrive. For seconds it underrated the zone's push, claimed too little, and the spill dipped.
It now goes by its own output for as long as it holds that. The gains had no part in it. 497100 holds since the changes for [wide zones](../decisions/wide-zones.md), and so does the drill's draw 201; neither was traced.

**497017** is a steep ramp through a ratio of 1 in a slot of 2 s. To rest there, as longer slots do, mends it, but only one of 26 unfair runs among 120 like it (from 827000). It was not kept.

**Tests.** `tests/control/test_open_breaches.py` has one strict expected failure for each kind of breach and of fault, most of them cut short.
A run that is not pinned is of the same kind as one there, or in `test_imported_feeders.py`, `test_public_feeders.py` or `test_own_taps.py`.

Draw 201 of the drill `cloud-and-step` in virtual time was unfair for one tick, by 0.0003, in a zone that a cut has parted. It held at 73b29c0, and was not traced.
