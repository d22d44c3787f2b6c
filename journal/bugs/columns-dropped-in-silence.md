# A column with its unit in brackets was dropped in silence

**How it showed.** A test of the operator's tools enrolled a roof from a file with `kw_max (kW)` = 3, and it gave 5 kW. `set-capacity` passed over a column `kw` without a word.

**Cause.** Extra columns are allowed, and only a name one letter away from an optional one counted as a slip.

**Fix.** A known name with a unit in brackets is refused, and not read, since the unit may be another. `enroll` and `set-capacity` name the columns that they do not read.
They do not refuse them, since a copy of `devices.csv` is a fair input, and `kw` follows `kva` as documented.

**Test.** The cases with brackets in `tests/scenario/test_load.py`, and in `test_bad_input_is_refused_before_anything_is_sent`.

**What failed.** The first fix took anything in brackets for a unit, and a test showed that it refused `Customer (name)`. A list of known units then missed `(kW AC)`, as another test showed. So any brackets count, except after `customer`.
