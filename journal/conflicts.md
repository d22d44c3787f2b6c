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
