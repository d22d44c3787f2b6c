# A limit began at the wrong time

**Found by** outside testing: `cells/corrected-limit-loses-to-the-first`, and in `gateways`, `limit-at-begins-late`, `at-with-a-dot-is-the-full-hour` and `waiting-limit-called-in-force`.

**How it showed.** A limit began late by as long as the command had waited, and a correction for the same time lost by chance. `--at 11.45` began at 11:00. A waiting limit that was repeated for now was called in force.

**Cause.** The command turned a time into a delay, which was counted from a later moment. Python reads a dot as a fraction of a second. A repeat ignored the start, and the answer was worded from the options.

**Fix.** A limit has a period on the wall clock, which is moved to the zone's clock as it is signed. Times within a second of a held limit's are made the same. A time that could be misread is refused. A repeat must have the same start, and the answer tells the start of the signed order.

**Test.** `orders/test_order_times.py`.
