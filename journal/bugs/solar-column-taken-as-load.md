# The solar column was taken as the load

**Found by** outside testing: `solar-column-taken-as-load`.

**How it showed.** With `Demand,Solar` the year had 83% too few losses.

**Cause.** One list of usual names served both options.

**Fix.** A column that is named for the other quantity is never chosen. The study prints the column and unit.

**Test.** `tests/launch/year/test_files.py`, the forms and refusals with solar.
