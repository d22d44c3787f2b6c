# A host said that it had saved a switch state which it had not

**Found by** a reader who followed the manual's steps for `POST /v1/switches` by hand.

**How it showed.** A message without `stored` got `"saved": true` from every store at once, before any write. A script that counted those took a state for durable that a loss of power could erase. `fairvolt switch` sends `stored`, and was not misled.

**Cause.** The vote was "all of the named facts are synced", which holds for no facts.

**Fix.** A store that is asked about nothing says false.

**Test.** `orders/test_lasting_orders.py::test_no_store_says_that_it_has_saved_a_switch_state_that_it_was_not_asked_about`.
