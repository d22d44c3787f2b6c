# A regulator with a space in its name did nothing

**How it showed.** All 33 taps had one admittance, and replay confirmed it.

**Cause.** The name went into commands unquoted, and OpenDSS ignores an edit of an element that it does not find.

**Fix.** Every name goes through `Engine.in_command`, which quotes OpenDSS's own spelling. In the C locale that is not the lower case of a name such
as Über.

**Test.** `test_a_regulator_acts_whatever_its_name` in `tests/opendss/test_as_written.py`.
