# A leap in many zones stalled every host

**Found** by a tester, in a cell of 1,000 zones under timed limits. It was never released.

**How it showed.** After a grid process leapt, hosts answered 1 to 2% of their measurements for over two minutes.

**Cause.** Each host states a leap for each of its timed zones, and its peers pull 60 statements in a step. In every such step a host read all statements again, and checked every signature. Past 4,096 of them no cache helped.

**Fix.** A signature is checked once, as the statement enters the store. A step adds only its news to the leaps, and times anew only the devices of those zones. Only a start or a revocation reads them all.

**Test.** `tests/keys/test_false_statements.py` counts the checks for a leap in 600 zones.
