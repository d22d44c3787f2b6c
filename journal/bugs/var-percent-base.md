# Which "maximum reactive power"?

**How it showed.** An inverter that absorbs more than it injects passed a cut, since both signs counted from `VarMaxInj`.

**Cause.** Model 704 says only "percent of maximum reactive power", and model 123 "percent of VArMax". Models 702 and 121 have a limit for
each direction. The definitions do not settle which is meant.

**Fix.** Both signs count from the greater limit, which can only give too little. Where the limits differ, the probe holds a step each way
until it has settled, and stores which limit that sign counts from.

A first fix stored only "the lesser". When the other limit was later set lower still, a command was too large by their ratio, and passed
the cut.

**Test.** `tests/agent/test_nameplate.py`: `test_the_probe_learns_what_a_percentage_of_vars_counts_from`, and the first
test of `tests/agent/test_odd_settings.py`.

**Other ways, and what is left.** Going by the direction would pass a cut on an inverter that counts both signs from its greater limit. The greater
limit alone would give 57% of each command on one that injects 44% and absorbs 25% of its kVA.
