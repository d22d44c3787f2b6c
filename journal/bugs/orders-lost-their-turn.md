# Orders lost their turn to questions, and on a slow host

**Found** by outside testing: a question with an empty `signed` ranked as an order. And with steps of half a second, orders got 3% of a host's time, so a limit to 4,026 zones was not acknowledged in a minute.

**Cause.** The rank went by a claim, and the least time for answers was 15 ms for each step, however long that was.

**Fix.** Such a question ranks behind every signed order. Orders get 15% of the time, and readers no more than before.

**Left.** A pause's own first question takes turns with such questions. They need a token that may change things.

**Test.** `tests/orders/test_focus.py` and `tests/durable/test_api_work.py`.
