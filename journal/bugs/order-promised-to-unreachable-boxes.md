# An order was promised to boxes that would never get it

**Found by** outside testing, in `lone-box-said-to-get-the-pause`, `personal-pause-said-to-reach-0.3` and `pause-misses-box-of-0.3`.

**How it showed.** The command exited with 0, and said that such boxes "take it from their neighbors".

**Cause.** Every box without an answer passed for silent and joined by radio. A 401 from 0.3.0 became "retry". A byline was left out only for a box of 0.3.0 that had answered, and those never answer by relay.

**Fix.** The answer names as `unreached` the devices of refusing machines, and silent boxes with no chain of radios, and exits with 3. In a pilot that 0.3.0 prepared, `operator-key` signs without a byline unless every box of the zone has answered that it reads them. Through a box, such a pilot's pause first asks the whole zone, which is slower than a sample.

**Test.** `tests/orders/test_zone_view.py`, `tests/orders/test_whole_answers.py` and `tests/orders/test_bylines.py`.
