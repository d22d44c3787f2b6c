# Forced both ways

**Seen.** Two silent devices hunted in steady weather and kept fallback, which 00ae572 called broken: one by 0.4 between a high and a low bus, one by 0.09 across neutral at 1.0 pu.

**Cause.** Each forced move is excused one way only, but a device can stand where both ways look forced.

**Fix.** While no other device moves its voltage, a move of 0.05 there and back is a breach, forced or not (`audit/swings.py`). A neighbor that hears could [still hide it](ripple-hides-hunting.md).

**Test.** The first three of `tests/audit/test_lax_excuses.py`.
