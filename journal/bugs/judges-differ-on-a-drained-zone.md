# The two judges differ on a drained zone

**How it showed.** In the independent check's `drained`, seed 53, at 397d71d, the audit found `F03h46s`, in a group of four, short of its limit for three ticks at 31.2 s. The second judge excused it.
That record is gone, and the drill does not repeat exactly. Of ten more runs of that seed under the old audit, one differed too, in two other ways. All three were the audit's mistakes: each device was within an excuse that the promise gives.

| blamed | cause | fix |
|---|---|---|
| a group that had just died | The drill kills that device's host at 30.8 s, and its devices count as running for 0.5 s more. As other hosts drop out first, it is left in a group of four with three that are as dead. Restarts had left its buses with nobody to answer for nearly 10 s, and the last resort, finding nobody able, blamed them all, even one with a request. | One that has just stopped, gives its first command or is being re-rated is blamed only after 20 s with nobody to answer. Nor is one that dies on its way to the limit. |
| batteries near their floor, 1.5 s after a restart too quick to miss a report | A restart shows only with the first accepted command. Near its floor a new controller has no safe command until the old one has expired, and the expiry was blamed. | A battery with under 30 s of charge left counts as just stopped until that command has run down. |
| a battery on its way to a retirement | A request that is not logged counts from 30 s before its commit. Two returns from restarts had used up its excuse. | Ticks that a restart excuses are not counted against a request. |

The first row is inferred. Two of three records show that very group of four, dead, at 31.3 s, and the third has its buses within 0.4 s of the last resort. A scripted record then gave the same verdict.
The other two were traced in the record that showed them, which is now "excused" by both judges.

**Tests.** `tests/audit/test_just_died.py`.

**What failed.** 64 simulations with the drill's faults and requests showed none of the three: real hosts drop out over several ticks.
I first excused only a battery whose command was past what it could stop from. A restarted controller also allows for a lag that it has yet to measure, and so waits with 14 s of charge left.
