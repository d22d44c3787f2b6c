# A source's shape was left out

**How it showed.** The source stayed at 1.0 pu where its shape says 1.04.

**Cause.** Only loads' shapes were read.

**Fix.** day/ gets a source event for each. The first try multiplied the source's pu by the shape; OpenDSS showed that the shape takes its place.

**Test.** `test_the_day_is_that_of_opendss` in `tests/opendss/test_days.py`.
