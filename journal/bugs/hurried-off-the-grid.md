# A battery on a dead bus was commanded

**How it showed.** Seed 9402038 of `benchmarks/switching_targets.py` broke safety: for two ticks, a battery whose bus had been dead for 22 s was asked for a tenth of a watt.

**Cause.** `Hurry` commands past what is wanted, by its model of the output. In a silence it may not reverse, so the model only faded. When the radio came back, it reversed against what was left.

**Fix.** It never reverses off the grid, where there is no output to hurry.

**Test.** `tests/switching/test_off_the_grid.py`.
