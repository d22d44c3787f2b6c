# Covering for the dead

**Problem.** With one of Harrowmere's four hosts dead from 5 s before the noon step, a customer stayed out of band for 35.5 s. A dead controller takes its sensor with
it, and its inverter no longer helps its own bus, which then lies 0.003 to 0.008 pu above every neighbor's. The wide guard hides that while there is headroom. With a
third dead, the headroom is spent, and there is no guard in the reserve.

| option | outcome |
|---|---|
| The wide guard alone | 1.3 s with one host of four dead, 36.9 s with one of three. |
| Every margin commissioned for good as if most were dead | Helped in part, and spilled sun needlessly. |
| Margins for silent neighbors, spending headroom only | Rejected on the evidence: with one of three dead, zone F05 needs a spill for a dead bus at 1.0503 pu. |
| **Each device is the *ward* of up to four electrically near neighbors, who use its margin while it is silent** | Chosen. One ward for each lane and side is enough: if the worst bus is alive it speaks for itself, and if it is dead its margin outweighs the rest. |

## Telling dead from quiet

An idle radio speaks every 11 s, and a fifth of the frames is lost.

| option | outcome |
|---|---|
| Devices near a limit speak every 0.8 s | A ward cannot know what its guardians think. In a zone of 3,000, covers for living wards held the ratio at -1.7 where -1.4 was enough. Noon sent 9.9% of naive. |
| **The guardian calls the ward, when its margin would matter** | Chosen. The call sign fits in six bits of the flags. Noon sends 9.1%. |

Four calls running fail once in 60 times, which showed as a ratio that would not settle. A ward now counts as dead after 7.5 s, of which at least 3.5 s were called, or after 3.5 s when urgent
news has just passed, since everyone repeats that.

## The estimate had to be exact

Any error upward spills sun, and harm is all or nothing. Each of these was found by printing the estimate beside the dead ward's true voltage. One host of three dead at noon:

| fault | error | kWh curtailed once it was mended |
|---|---|---|
| first version | up to 0.015 pu | (201) |
| A battery cannot see the sun, so its ward's sun term was dropped with the wrong sign; the load was taken as full; escalation inflated the test of whether the vars would do | | 52 |
| A guardian that shares its bus counted its housemate's help, which was dead or not pushing; and it drooped for its ward | 0.007 pu | 2.5 |
| The load was inferred from the guardian's own voltage through the zone's swing, which an island of two does not have | 0.005 pu | found on 100 real machines, as the run's one breach |

The estimate is now within 0.001 pu of a dead ward's voltage in the cases traced.

## Islands

Harrowmere's links as drawn have 187 radios that each part a zone alone, so deaths always make islands. Two things mattered more than expected:

- **After a shock, claim the guard at once.** An island whose own buses were at 1.042 pu made a planned claim, which landed 20 s later, while the island next to it had begun to spill. Nobody
  need be fair after a shock, so such a lane now claims the present. Curtailment in the independent check's drill fell from 13 to 2 kWh, and harm from every seed to none.
- **Repeat urgent news** twice, a second apart, and planned news once where few echoes came last time. The survey of thin links is of the whole mesh, and no longer true.

## On real machines

The drill `cloud-and-step` cuts off a tenth of the hosts and kills another tenth at the step. Its first run on 100 machines (4189535) broke no harm once, in an island of two, as its simulated twin did on some seeds. That led to the last row
of the table above, and the second run (928262f) kept every promise. The one run on 1,000 machines, on the same commit, broke fairness for 12 group-ticks, which its twin had not. It was not traced: the ticks stayed on the machines.

## What is left

- In 4 of 80 simulated deaths a zone was briefly unfair. That was [late news](late-news.md), and is mended.
- A ward that is cut off but alive is covered for too. The estimate is then too high by its own help, and in a small zone at the end of its headroom that can spill needlessly.
- With links as drawn and a third dead, the longest spell is up to 8 s, not 2. Those buses are out by under 0.003 pu, in islands that must spill, and spilling sooner did harm.
