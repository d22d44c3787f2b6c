# A load took the shape of its neighbor

**How it showed.** A 1,500 kW mill followed 10 kW of street lamps.

**Cause.** A bus's profile came from its shaped loads alone, and a flat shape counted as none.

**Fix.** All loads on the bus add their kW, those with no shape by a day of homes. Only a shape of one point counts as none. The bus's kvar still
follow its kW.

**Test.** `test_the_day_is_that_of_opendss` and the next in `tests/opendss/test_days.py`.
