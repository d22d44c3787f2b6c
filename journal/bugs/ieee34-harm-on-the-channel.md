# On a channel, members pulled the IEEE 34 to 0.93 pu

**Symptom.** At noon, with members and real meters on `fsk150`, 14 seeds of 15 were unfair, 6 broke voltage and 3 did harm. With no channel, 5 were unfair.

**Cause.** With the same settings and frames that take no airtime, 1 was unfair. So it was collisions, and not the sender's timing.
A third of this feeder's links are longer than the range. Any frame within 3.5 km of the hearer drowns one, and after the shock about one in five crossed. Four things added up:

1. A regulator stepped down four times for a peak that was by then 5 s old, while the inverters had lowered that section by 0.1 pu. It corrects old readings by its own terminal, but not those of loads between two phases.
   The low buses then reset the zone's spill, and the zone rang.
2. 31 of the 40 beacons in the crowd stood at a gap, so all spoke three times as often, and drowned each other.
3. A section's backbones covered every radio on any short way to a stepper. One section with a single device had 61 carriers and 20 beacons.
4. The census counted long links as radios in range. Three radios that joined a zone's halves took themselves for a crowd, and stopped passing news on.

**What each mend gained,** on 12 seeds:

| | worst place | unfair | voltage | lowest pu |
|---|---|---|---|---|
| before | 56% | 11 | 4 | 0.937 or less |
| beacons at a gap speak faster only where at most four are in range | 36% | 10 | 0 | 0.942 |
| backbones join only a section's devices and steppers, with spares beside each relay | 45% | 5 | 2 | 0.931 |
| both | 26% | 4 | 1 | 0.938 |
| both, and **no step while the source side moves that way by 0.012 pu in 2 s** | 25% | 1 | 0 | 0.946 |

The last needs no radio, so it holds however late the news is. It also took operations from 56 to 44.
On two fleets and 32 further runs, 4 still broke a promise; with a long link counted as three hops of the crossing, none. Radios outside a crowd now send their news into it three times, which cut the time in which a zone disagrees by a fifth.
Mending the census took the first fleet from 3 broken runs of 16 to 1 of 24.
What was left were guardians that took a ward beyond their range for dead, and claimed the present. A ward with two neighbors in range now has no others: 4 unfair runs of 20 became 1.

**Result.** On fresh seeds 4301 to 4320, both fleets kept every promise, with the worst place at 26%. `validate` predicts 28 to 30%, and 0.9 to 1.25 times the real load on the other public feeders.

With no channel, the same 11 of 120 generated feeders with members broke a promise before and after (seeds 41000 and 41100 on, half with poor hardware).

**What failed.**

- Correcting every section's readings by the terminal: alone it left the lowest voltage at 0.939 pu, and beside the wait it added nothing.
- Steppers as beacons, a repeat by the crowd's own beacons, and faster beacons while a section is near its limit: no gain.
- A beacon of its own for each cluster: fresher sections, but more load, and 8 broken runs of 16 against 4.
