# Reversals never due

**Seen.** A bus was high and low in turn for 120 s under no control, and voltage was kept.

**Cause.** Every shock across the band started a new deadline.

**Fix.** It does so only if the group had answered the old side: at or ramping to its limit, under a right verdict, or with the bus brought in within a crossing and a settling time. Rejected: a new deadline whenever the bus passed through the band, which weather alone can do; and once the group had ever been at its limit, which one answer earns for good.

**Test.** `test_earned_excuses.py`, the first three.
