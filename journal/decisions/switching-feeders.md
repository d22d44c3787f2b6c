# Switching imported feeders

An import froze the switches of its files, so transfers and outages could be studied only on balanced grids.
Figures are of `benchmarks/feeder_switching.py`: the IEEE 123 with 400 devices and real meters.

## The wires
A switch has a row for each phase of the import's per-phase tree. So the balanced code finds the loops, dead buses, new parents and zones.
`circuit.npz` gains what each switch adds to the admittances when it moves. Taking the switches out of the stored matrix would have changed every feeder's bits, so a move is added to it instead.
Dead nodes are earthed and keep their numbers. A feeder gets its switches only if an event names one, or links across its ties would have changed runs that never switch.

The tree cannot tell what an open switch in a mesh leaves dead, so those stay closed. A first thought was to call every edge outside the tree a loop, but split-phase services and transformers between two phases make such edges too.
Loads between phases feed a phase that is opened alone, so that is refused. It rules out the IEEE 123's single-phase tie, Sw8, whose loop has only three-phase switches.

Opening each of the 38, 9 and 4 switches of the IEEE 8500, EPRI's ckt7 and J1 that can be opened alone, every customer was within 0.000003 pu of OpenDSS.

## Where new settings come from
A host has no SciPy, so it cannot commission itself on the unbalanced feeder. The 24 evenings of seeds 11 and 12, on `fsk150`:

| settings | runs with a breach | of voltage or no harm |
|---|---|---|
| the old ones (silent switches, so fairness is not due) | 2 | 2, with spells of 100 s and 1.11 pu |
| the old ones, corrected by the per-phase tree | 7 | 2, with spells just over 10 s |
| commissioned ahead for each single transfer, and corrected in other states (chosen) | 4 | 0 |

The last two differ by little more than the draw. But only the last lets a member regulate from behind, or serve the customers that it has gained.
A section keeps its number from table to table, since radios do not change in the same tick.

## A member that does not know that it is fed from behind
It stepped the wrong way: to its last tap, and 0.88 pu, on the tests' two feeders. `compare` showed it, since rules with no radio were told of no switch; they are now, where there are members.
Silent switches did the same (first row). So a lease now says which way its settings take the regulator to be fed, and the regulator ignores one that does not fit.
That assumes what the lock at neutral does: the crew, or the regulator itself, knows its source side.
The two silent spells fell from 100 s to 6 s, and their highest voltage from 1.11 to 1.05 pu. Both runs still break no harm.

## What still breaks
Of 96 runs on fresh seeds, 16 have a breach, and 14 of those have own regulators. The commonest is an unfair phase A once Sw7 feeds the section behind Sw5: it then spans 0.952 to 1.048 pu, and the rule takes that for a conflict.
A transfer at 0 s was unfair in 4 of 4 runs too, so it lies in the rule on those wires, and not in following them.

In `run`, with three hosts, members and `fsk150`, one host was killed at a transfer that feeds three regulators from behind, and an outage and a back-feed followed. No promise was broken, and the longest spell was 2.9 s (one run, on a shared machine).
