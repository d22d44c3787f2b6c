# Needs that a slide outdates, the table's corners, and a rising sun

## Slides

The long spells of `pumps` on `fsk150` came as the cloud left. The low side was rightly reset, and lanes then claimed it again by readings that were a second old. A second reset had to wait 8 s.

| change, by itself | seeds that we worked on | before | after |
|---|---|---|---|
| After a reset, a lane that is sliding away from that side claims nothing for it | 31 to 60 | 8 over 5 s | 3 |
| For 16 s after a slide, a bus that its claim pushes to 0.047 objects at once. It had been patient, as if its own side were in the reserve | 36 and 48 | 5.3 and 5.6 s | 3.2 s both, with the corners added too |

## Corners

A lagging battery leaves the steep part of its table with a remainder that stands for far more ratio in the flat part. [Mending each battery](slides-and-dead-roofs.md) had failed on the poll.
Now the planned ratio of a zone with slow inverters rests for up to 4 s at 0 and on leaving the reserve, and then catches up. A claim on the present ends the rest. Of seeds 61 to 100 on `fsk150`, five were unfair, and then one, which ends a conflict.

| fresh seeds 801 to 820: 0a5b6a60, then 2bc07350 | median, s | worst | over 5 s | broke a promise |
|---|---|---|---|---|
| no channel | 3.6, 3.7 | 5.4, 5.3 | 1, 1 | 2, 0 |
| `fsk150` | 3.5, 3.5 | 10.8, 4.3 | 3, 0 | 1, 0 |

Seeds 701 to 720 broke nothing either, with worst spells of 8.6 and 4.8 s. The slow ones that we read need nearly all that their zone has, or overshoot into its other branch. A slide still takes two readings to be seen.

## A wandering sun

A spill keeps a guard of 0.001 pu, and a planned claim lands 20 s later. A wider guard would cost sun in steady weather too. But a roof knows its own sun, so a planned claim now allows for its gentle rise.
Of 12 variants of `wandering-sun`, with sources from 1.035 to 1.046 pu, all broke a promise, and now 2, on the same sun. With real meters it is 12 and then 9, on 12% more, and 3 in their first 260 s at afc5700d.
Each of those first breaks in its opening 35 s, before the sun rises; that was not traced.

## The campaign

With these changes, [standing in](standing-in.md) and the first form of [bare roofs](bare-roofs.md): 15 and then 14 of 179 fresh `hardware` seeds break a promise, none newly, and 1 of 135 `brief` as before. Big zones were left out.
`noon` takes the same CPU time, within the 10% that a shared machine can tell.

## `storm:150000`: traced, and not mended

- **F99.** The worst customer is at 0.944 pu while no running device reckons under 0.953. The one that sees most is doubted, since its near neighbors have yet to boot.
- **F52.** A restarted battery takes the tail of its earlier commands for its job. Its command is 1 W short of 792, and its output 1.1%. The table is flat from 1 to 2 there, so that reads as a ratio of 0.989.
