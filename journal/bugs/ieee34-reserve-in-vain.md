# The IEEE 34 spends reserve on a held bus at noon

**How it showed.** With its own regulators, the audit counted 29 ticks of "reserve spent in vain" from 94.5 s, for bus 806.3, which the source holds.

**Cause.** I looked for a device that spilled for that bus, and there was none. A far bus at 1.0486 pu had planned the 2.5% of spill that counts as free, for its guard. A tap relieved it before the plan arrived.
Beside a held bus, no reserve is free.

**Fix.** Beside own taps a guard gets no reserve. `test_the_ieee_34_spends_no_reserve_in_vain_at_noon` shows it.
With the other changes of [wound-up taps](wound-up-taps.md), ten seeds of that noon break voltage in none, against four.

**What failed.** Keeping the free spill while a real one ends: no fairer.

**Still open.** Seven of those ten seeds are unfair, for up to 12 s in all. Four were before, for up to 33 s.
