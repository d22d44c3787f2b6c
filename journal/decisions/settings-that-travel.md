# Settings that travel

This feature [was taken out](features-taken-out.md) before it was released.

**Problem.** One more roof changed every secret file, 1,899 of 1,899 on Harrowmere, and each had to be carried to its box.

## Who needs an edition

I guessed that the `roster` and `mesh_size` were the cause, and that a new roof changes only its zone's settings. It changes everyone's, through the substation: `swing_pu` by 0.02% at the median, and by 4% next door.

| rule | verdict |
|---|---|
| Any difference | Every box, each time |
| Round the settings | Some box always crosses a step, and a fresh fleet would differ from a simulated one |
| **Estimates within 3% of those that the box has; all else exact** | Taken. Drift adds up against the box's own edition, so it is bounded |

One more roof among 5,000 then changed 10 files. That leaves a step every 10 to 20 roofs in a zone, at which most of that zone's boxes pass 3% together; this is estimated from 0.2% a roof, not run.

`benchmarks/trials/stale_estimates.py` puts each box's estimates off by up to 3%, at random. On 76 fresh `hardware` cases from seed 7001, 3 broke a promise against 2 with exact settings, and the mean longest spell was 5.2 against 5.1 s.
The two that newly broke had spells of 9.8 and 10.1 s already, and 1% in `swing_pu` tips them too. One that had broken was mended.

The estimates are listed by name, so that a setting that is added later is exact until somebody says otherwise.
An entry box used to end a summary's round at `mesh_size` answers, which would have hidden the newest box. It now also takes late ones.
The `roster` goes only to boxes with a new edition. A new box's neighbors show an earlier folder to be outdated anyway, and if its zone has none, all get it as before.

The secret file keeps a copy of its edition. 0.3.0's manual says to copy that one file, also after preparing again, and that still works.

## Where an edition is kept

| place | verdict |
|---|---|
| A fact, as an order is | Each box would hold and air its whole zone's, 300 times 1 kB or more |
| In the record | Its note has 700 bytes, and a map of the wires is several times that |
| Only on the box, and in the office | An old image runs on old settings until somebody notices, and may poll too few witnesses |
| Copies at neighbors, sought at each start | After a power cut every box would ask |
| Copies over TLS | A box has no certificate to check its neighbor's with, and a handshake is twice an edition |
| **Its number in the record, as an order's mark is, and copies at two neighbors by the relay** | Taken. Three disks, as for anything that is acknowledged |

The office uses the box's API through the mesh, as for every command. A neighbor gets the same pieces in a question of the same relay, which is never flooded. No quorum changed.
A start that finds a later number in its record stops before it adopts that record, since the lost edition may plan other witnesses.

A box starts again on an edition, as it does on new witnesses. Taking settings while running would need the driver, the standby curve and the map to follow, each by its own code.

**Wrong guesses.** The record first named only the number, and a copy counted by its signature. After the operator's key was replaced, no box could fetch its edition. The record now has its hash too.

The command first gave a turn to a new box that was waiting for its neighbors' editions, and so kept those neighbors waiting. Boxes that need no restart now come last, and one that is still waiting gets a second turn.

## The drill

`benchmarks/office_drill.py` has six boxes, one reachable, `fsk150` with 20% loss, and a kill about every half minute.

| seed | what its judge named | cause |
|---|---|---|
| 1 | Vars under a pause, and past an edition's `most_kvar` | The drill: the installers' curves were on, and `most_kvar` only describes an inverter |
| 2 | No vars after a resume | The judge: kills had spoiled four probes, which `engage` had said |
| 3 | Vars under a pause | The judge: the answer had warned of that box's curve |
| 4 | The same, after the box's `status` had denied it | [A bug](../bugs/a-paused-box-denied-its-curve.md) |
| 5 | Nothing, with 43 kills, 15 of them to an old disk | |
| 6 | As seed 4, with 29 kills | The same bug. No whole drill has run since it was mended |

Five boxes took 1 to 4 minutes to get an edition under those kills. On seed 4 one waited 12 minutes for a new neighbor that the drill had not yet switched on, and said so.
