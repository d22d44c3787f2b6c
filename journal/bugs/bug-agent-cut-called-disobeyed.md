# A roof at its caps was said to disobey

**Found** by the outside check of 0a5b6a60: cut-called-disobeyed. `status` showed a false problem for minutes.

**Cause.** An output that stayed at the last limit was taken for a stuck limit, though the caps held it.

**Fix.** What the roof could give is bounded by its cut.

**Cost.** None.

**Test.** `tests/agent/test_held_cuts.py`.
