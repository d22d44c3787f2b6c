# `obeyed_by` counted hosts

**Found by** outside testing, in `orders-miscounts-who-obeys`.

**How it showed.** A pause that 12 controllers obeyed had `obeyed_by` 3.

**Cause.** In a list of zones, one state stands for all that are alike.

**Fix.** Those are counted too.

**Test.** `tests/orders/test_whole_answers.py`.
