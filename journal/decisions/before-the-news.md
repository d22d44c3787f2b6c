# A switching is felt before it is known

With real meters, 42 and 43 of seeds 9402000 to 9402049 kept every promise, with no channel and on `fsk150`. Seeds from 43001 still kept 95 of 100 runs, so that was the draw and no regression.
All figures are of `benchmarks/switching_targets.py`'s seeds on both radios.

## Causes

| cause | seen in | mend |
|---|---|---|
| Every meter shows the jump within a second, and the news takes 1 to 10 s. Claims went by a swing several times too small, and needs merge by maximum, so the new zone overshot and rang. | 9402013, 9402065 | Who learns of other wires cuts its plan back to the ratio from before the jump, claims anew, and for a crossing ignores frames with another digest. |
| The same claims reached the old zone, which took them for a conflict. | 9402024 | the same |
| The two reports start far apart, and a cut or a dark section keeps them apart. | 9402072 | A loop implies the only switch that can have opened. An inverter that stays in service behind an open switch implies the only tie. |
| Swings counted on back-fed inverters, which stay tripped for 300 s. | 9402023, 9402131 | They count once one of them floods a fact that it is in service. |
| Batteries of a back-fed section held their old zone at a ratio of 2 until the roofs had booted. | the reference back-feed, 6019 | Those beside the fed part speak only while a neighbor there reads within 0.02 pu of them. |
| The old zone's radios were joined only through the section that left. | 9402264 | That section then goes on relaying. |
| The old zone kept its tail's needs for 30 s more. | 9402156, 9402180 | They end at the horizon. |

## What each step gained

Runs with a breach, before and after. These seeds were worked on.

| step | runs | before | after |
|---|---|---|---|
| take back the claims | 200 | 28 | 20 |
| and infer the other move | 400 | 44 | 34, both together |
| no hold of the command in a new zone | 188 transfers | 20 | 20 |
| claim anew for a bus that only the zone's push holds in | 188 transfers | 20 | 19, with 8% fewer bus-seconds |
| tripped inverters leave the swings | 150 back-feeds | 18 | 13; it was 14 before the inference, which made the swings too large sooner |
| mute, relay, and end the tail's needs | 600 | 45 | 40 |
| leave a calm plan alone, and hold the earlier ratio in a new zone | the 121 hardest | 69 | 65 |

On fresh seeds the gain is smaller:

| seeds | runs | a breach | not fair in 30 s | a spell of 5 s | bus-seconds out |
|---|---|---|---|---|---|
| 9402000 on, worked on; before the last step | 600 | 62 to 40 | 50 to 38 | 65 to 58 | |
| 9404000 on, fresh; before the last step | 300 | 33 to 37 | 24 to 21 | 59 to 57 | 5% fewer |
| 9405000 on, fresh | 500 | 47 to 37 | 42 to 41 | 76 to 79 | 8% fewer |
| late, silent or wrong reports; before the last step | 180 | 44 to 44 | 59 to 55 | 27 to 25 | |
| the IEEE 123, seed 9401; before the last step | 48 | 7 to 8 | 4 to 5 | 5 to 4 | the same |

Of the 500, 18 were mended and 8 newly broke. As many transfers spent over 10% more kvarh as before: 12 of 126.

Seeds 9406000 to 9406049, with other changes to control since, keep every promise in 48 runs on each radio. The five reference scenarios meet every target on both.

In `run`, one of three hosts was killed for 10 s at the switching, once in each case, on a shared machine. No promise was broken:

| case | longest spell, s | fair in, s |
|---|---|---|
| transfer-evening, no channel | 3.4 | 11.5 |
| transfer-bright, `fsk150` | 5.1 | 13.6 |
| back-feed, no channel | 9.4 where capacity suffices | 10.5 |
| the IEEE 123 over Sw4, members, `fsk150` | 3.3 | 15.8 |

A `pilot` of six agents followed a transfer, broke no promise, and was fair in 15.9 s.

## What failed

- **Guessing the tie after an outage** ("Keep a back-fed section from winding up its old zone"). If the switch had closed again and reported late, the section left its zone and moved the other: 5 more of 40 such runs broke.
  Whoever could reach the other zone would have heard the tie, so the guess gained nothing.
- **Holding the command** in a new zone also held the overshoot. With no hold at all, a device in an overload let go for a poll (9404017). The ratio from before the jump is held now, unless its bus has reversed.
- **Claiming anew at any news.** An old zone hears of a back-feed only when the roofs boot, and fairness is due by then (9404063).
- **One more knot for a calm plan.** Beside the IEEE 123's own regulators, 3 of 12 outages then broke the voltage promise, for none.
- **Claiming anew while a bus still recedes** changed nothing in 121 runs.

## What is left

Of the 45 runs with a breach before the sixth step, at least 27 also had one on the new wires from the start, or on the old ones throughout. Most long spells that were looked at are the weather's.
A transfer of 300 homes onto a feeder of 100 gives a swing of about 0.3 pu, and the rule rings there whoever commissioned it.
With no channel such a section is 7 s wide, and its far end overshoots before any news can come (9402024). A restored section with no battery in range is still unread until its boxes boot.
