# Conflicts

**Problem.** When one branch of a zone is high and another low, no common ratio will do. At b27fd7b the bus that stayed out recruited the devices nearest it *in voltage*. That misses the devices
near the fork, which read high but lift the low branch most, and it wound up and down. With the wide guard and a short crossing, conflicts were 14 of the last 20 misses.

| idea | what happened |
|---|---|
| **Recruit by voltage** (b27fd7b, with the wide guard) | 23 of 400 scenarios missed a promise (`brief`, planned mesh, no big zones, seeds from 71000), 12 of them a conflict's verdict. |
| **Lean by the wires.** Each side's neediest bus names its district. A lane moves from the middle toward the need of the side that it sways more. | Chosen: 19 of the same 400, and 5 verdicts, before the later changes. It needs no loop of its own, because each side's ordinary claim now steers its own part of the zone. It is continuous where the limits begin to cross. |
| **Challenge by reset.** A blocked bus voids the other side's needs. Real ones come back at once and name their district; stale ones, and those from beyond a one-way cut, cannot. | Chosen, beside leaning. It replaced the reset after a shock and the withdrawal of stale bounds. |
| Tilt by one more agreed number | Not built. The two needs are already that number, and leaning gives each side its own feedback. |
| Acknowledge each link, and ignore a neighbor that cannot hear | Not built. It needs steady traffic, which an idle zone does not have, and a single mistake leaks the needs across. |

A zone's wires have 16 districts, around landmarks that are each furthest from those before. A lane's *sway* over one is the impedance that it shares with the landmark, over the root of the landmark's own. Without the root, every
device on one line ties or prefers the far bus. The district rides in the last four bits of a mark, so the frame did not grow.

## What each refinement bought

Misses of 150, with opposed branches in every seed, links as drawn (seeds from 70000; the audit grew stricter after the second row):

| change | misses |
|---|---|
| leaning, with 15% of the guard kept | 19 |
| no guard and no slack kept in a shallow conflict; a district is remembered when its mark lapses | 16 |
| only lanes near a limit answer a reset; a side that names no district is not followed | 15 |
| those in between help a side that is spent | 14 |

- **A guard made conflicts stick.** Each side's push drags the other, so each overrates its need by the split itself. A guard fed that, and the zone stayed split where one ratio would have done.
- **The district flapped** between two buses of one side, and the whole zone with it. The lean is now averaged over 5 s.
- **Letting go of 1.6 times the slack** in a conflict, to end false ones sooner: 17 of 160 with it and without.

## What is left

About one in ten scenarios with opposed branches still misses a promise.

- A false conflict ends by small steps, slowest in an island, whose swing is less than the commissioned one. The group is then unfair after 30 s.
- Where the low side is spent, the best dispatch has the high side curtail in place of absorbing vars. That is off the ratio table.
- Under a one-way cut, a foreign side that has a conflict of its own still names its district, and is followed.
- A reset is forgotten after 120 s, so needs from beyond a lasting one-way cut return that often, until they are voided again.

## A guard in a conflict

Beside a hopeless pump, twenty homes had 46 bus-seconds out of band where `local` has 3. The zone pushed them up for the pump, which they move a thirtieth as much as themselves, and kept 15% of their guard.

| option | that case, bus-seconds (`local`: 112) | misses of 150, opposed branches (before: 18) |
|---|---|---|
| a guard that may cost the other bus 0.001 pu, and a quick drift counts as a shock | 119 to 124 | 23: a bus that was out by less than that had to come back |
| **it may cost a quarter of how far out that bus is anyway**, read from the age of its mark | | 21 |
| and no resets at all: follow the side that names a district | | 14, but reversals went from 5 to 33 of 100 |
| **and no reset in a spell's first 4 s, unless the zone had been pushing the other way** | 118 | 16 |
| **and a lane that keeps its whole guard claims it at once, with the usual gain** | 109 | 14 to 16 |
| the same for every lane that leans | 109 | 14, but stale needs after a reversal look like a conflict, and wide zones got worse |

The last digit of those counts is noise; what went for certain is "too often silent". In a wide zone each side used to reset the other, and the plan was empty for seconds.
Letting a district's name lapse did harm in 4 of 150, unless far more lanes named one, and that made false conflicts.

On three other forked feeders the default is within 4 bus-seconds of `local`, either way, of about 690.
