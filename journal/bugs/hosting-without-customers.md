# A feeder with no customer took 571,974 kW

**How it showed.** A test of the operator's tools set `customer` to 0 in every row of the starter. `hosting` answered with the top of its search, at a peak of `-inf` pu.

**Cause.** The band applies only at customers, so nothing ever bound.

**Fix.** `hosting` refuses such a feeder.

**Test.** `test_a_feeder_with_no_customer_is_refused` in `tests/launch/test_hosting.py`.
