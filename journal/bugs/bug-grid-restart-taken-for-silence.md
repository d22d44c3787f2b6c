# A restart of the grid process broke fairness

**Found** by the outside check of 0a5b6a60 (records/clean-restart-breaks-fairness). With set-points kept through a start, 1 to 29 ticks were still unfair.

**Cause.** While the grid stands still no controller steps or sends. Their clocks ran on, so at the first tick they had heard nothing for seconds, and fell back.

**Fix.** A host takes the time for which ticks stood still off its controllers' clock, when the next measurement is from a new start. An excuse in the audit was not chosen: the outputs truly moved apart.

**Test.** `tests/cluster/test_host_time.py`.
