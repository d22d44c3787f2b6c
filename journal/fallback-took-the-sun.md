# The fallback took a tenth of the sun for nobody

**Found by** looking for [the standby curve's mistake](curve-took-the-sun.md) elsewhere. Of 120 [generated streets](rows-of-dead-roofs.md) with a plain silence, 59 broke a promise, 58 by a needless spill.

**Cause.** A silent controller's curve gives all its vars at 1.046 pu. On a roof whose kW fill its kVA, they displace 10% of the sun.

**Fix.** The curve ends at the vars that cost 4.7% of the present sun. The rest is a push, which needs a bus at the limit. The slack that a spill keeps no longer counts sun that the vars displace anyway. That leaves 10 of the 120, none of them new.

**What failed.** Dropping the vars beyond that end as a silence begins: 20 of 120. The bus went out, and its roof then spilled 49%. They now ease as the reserve does.

**Cost.** Bus-seconds out of band rose by 5% in those runs.

**Test.** `test_silent_roofs_that_fill_their_ratings_keep_their_sun` in `tests/control/test_weak_streets.py`.
