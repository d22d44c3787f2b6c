# A dark cell held up a host's answers to a list

**Found by** a tester.

**How it showed.** With another cell's grid process frozen, a list with 12 foreign names took 24 s, and the host's own device came last.

**Cause.** Foreign names were looked up one by one, for 2 s each, before any answer was awaited and outside the request's wait.

**Fix.** They are looked up beside the other questions, 16 at a time. Those that are left after the one wait get 503.

**Test.** `tests/durable/test_api_work.py`.
