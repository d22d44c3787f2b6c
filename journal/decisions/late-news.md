# News that comes late

**Problem.** In 4 of 80 runs with hosts dead at the peak, a zone was unfair for a moment. Traces showed three of them to be one fault: a planned claim reached the far end
after its ramp had begun. A flood that resends every tick crossed one such zone in 11 s, the horizon allowed 16, and the claim took 19.

One failure in twenty runs cannot tell options apart. So these were judged by an audit narrowed for the purpose, to a spread of 0.012 in place of 0.04, on 30 runs of `noon` and `cloud` with a third or a quarter of the hosts dead.

| option | unfair by that measure | messages at noon, a third dead | other |
|---|---|---|---|
| as it was: 1.2 s between two frames with planned news | 11 | 9.0% | |
| a guardian whose ward is dead lengthens the horizon by 40% | 7 | 9.0% | harm in one: a spill ends later too |
| the same, and all then repeat their news | 2 | 10.6% | harm in one |
| a gap of 0.8 s | 2 | 9.3% | |
| **a gap of 0.6 s** | 1 | 9.3% | |

I had expected the longer horizon to win, and that a gap could cost a flood at most one gap in all. That holds for floods that follow each other. After a death, claims start from several places, and a flood waits again
wherever it meets another. The gap now shrinks with the zone's width, so that all of them add up to 27 s. At 0.6 s everywhere, `big-zone` sent 10.2% of naive.

**The shorter gap slowed urgent news**, which had to wait for it and for the limit of two frames a second: five of 400 scenarios, all reversals in wide zones, newly broke fairness. Urgent news now waits 0.3 s. That also took
the time to fair at `noon` from about 12 s to 10, and the mean longest spell with a third dead from 4.8 s to 3.7.

The fourth failure was a trial without a spill that came back after the 30 s. The trial now keeps the 2.5% that does no harm, which is worth 0.001 pu in an island. Trying only after a sudden relief did harm in 3 of 16 runs.

With both, 120 runs on new seeds kept every promise.

## Wide zones

Zones of 300 devices or more with short links are a fifth of the family `brief`, and most of its misses. On 192 of them, counting those out of reach:

| option | misses | verdict |
|---|---|---|
| before | 35 | |
| **the gaps above, with the changes to [conflicts](conflicts.md)** | 31 | |
| and the start of a run counts as a shock, so the guard is claimed at once | 27 to 29 | Dropped: it leaves a zone unfair at the start with no bus out, and a sensor that is bad from the start got through. |
| the same, only for a bus that is halfway into its guard | 32 | Dropped. |
| on top of the third row, a guard that grows with the drift | 27 | Dropped, for the second time. |
| on top of it, a guard that grows with the square of the crossing time | 28 | Dropped. |
| on top of it, more to spare in a wide zone's claims | 25 | Dropped: three more were broken and five fewer out of reach, with 7% more kvarh. |

What is left takes 14 to 55 s to cross. A drift just under a shock uses up any guard in that time, and a second claim after a shock lands past the 30 s.

## A tenth dead and a tenth cut off

The drill on 100 machines broke voltage in a zone that had lost 55% of its controllers, to deaths and a cut, and had 46 islands. Simulated, 12 of 40 draws of the hosts do so, as they did at 928262f, whose
one real run was a lucky draw. Islands that are content hold a third of their headroom, and the guardian's own island creeps into the reserve. On 36 shorter runs of that kind:

| option | voltage broken | harm |
|---|---|---|
| as it was | 9 | 0 |
| up to 0.075 pu more escalation in the last 5 s before the deadline | 7 | 4 |
| up to 0.15 pu more | 7 | 4 |
| a roll call: a lane that misses half its neighbors after a shock claims all the headroom | 2 | 0 |
| **the same at 35%** | 1 | 0 |

I had kept looking at the island that was out of band. The help lay in the islands beside it, which saw no need and could not be told. The roll call also took the mean longest spell from 6.4 s to 2.9 and the spill from 136 kWh to 115, for 5% more kvarh.
On a whole mesh it never fired at `noon`. It does nothing without a shock, and is off on feeders with taps, where it was not tried.

It moved one campaign seed past its deadline, which showed an older fault: a district's mark from before a reversal kept stale needs from being reset. Such a mark now counts for 4.5 s.

In 13 of those runs the audit also found a silent device moving by over 0.05, and the independent check found the same beside member regulators. Those that were traced followed their curve, one way, as their neighbors stopped helping.
With a play of 0.018 pu in place of 0.006, 3 of 18 runs did so, not 8, and 240 scenarios with a silent zone broke 27 against 26. But a relieved device then kept a tenth of its push, so the play is 0.014.

## Two seconds, with a third dead

The target is missed, and these did not approach it (mean and worst longest spell):

| option | seeds | spell, s | verdict |
|---|---|---|---|
| a ward counts as dead after 2 s, not 3.5 | 50 | 5.3, 8.9 to 5.0, 8.5 | Dropped. |
| a bus that is clearly out escalates four times as fast in the reserve | 20 | 3.7, 8.0 either way | Dropped: it took one spell of 9.3 s with a tenth dead to 7.1, but more than doubled that run's spill, and a test's zone no longer stayed in band. |
| eight times as fast | 20 | the same | harm in one |

The long spells are of dead devices' buses, a little way out, in islands whose swing is a sixth of the commissioned one. Their guardian's estimate is good to 0.001 pu, and to spill on less than that is harm.
