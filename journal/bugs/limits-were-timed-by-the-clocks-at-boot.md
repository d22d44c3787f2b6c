# A box timed limits by the clocks at its start

**Found by** outside testing: `mesh/limit-timed-by-clocks-at-boot`.

**How it showed.** Boxes booted 60 s behind and were set right. A later limit was out of force in its time, and in force after it.

**Cause.** The neighbors' clocks were those of the last poll, and only a start or another timed order began one.

**Fix.** A box polls again if a timed limit comes that its clocks cannot date, and while its own clock is outvoted, less and less often. Right clocks cost no airtime. Limits and other orders share one vote.

**Test.** `orders/test_box_clocks.py`.
