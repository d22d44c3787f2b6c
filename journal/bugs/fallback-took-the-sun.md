# The fallback took a tenth of the sun for nobody

**Found by** looking for [the standby curve's mistake](curve-took-the-sun.md) elsewhere. Of 120 [generated streets](rows-of-dead-roofs.md) with a plain silence, 59 broke a promise, 58 by a needless spill.

**Cause.** A silent controller's curve gives all its vars at 1.046 pu. On a roof whose kW fill its kVA, they displace 10% of the sun.

**Fix.** The curve ends at the vars that cost 4.7% of the present sun. The rest is a push, which needs a bus at the limit. The slack that a spill keeps no longer counts sun that the vars displace anyway. On 200 others, 95 broke a promise before and 10 after, one of them new.

**What failed.** Dropping the vars beyond that end as a silence begins: 20 of 120. The bus went out, and its roof then spilled 49%. They now ease as the reserve does.
Discounting the displaced sun in a settled lane too: it let go late, and 9 of the 200 moved after 20 s, not 2. Never discounting it left 16 needless spills, not 8.

**Cost.** Bus-seconds out of band rose by 5% in those runs.

**Tests.** `test_silent_roofs_that_fill_their_ratings_keep_their_sun` and `test_such_roofs_hold_a_needed_spill_still` in `tests/control/test_weak_streets.py`.
