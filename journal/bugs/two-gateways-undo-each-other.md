# Two gateways ended each other's limits

**Found by** outside testing, `gateways/second-gateway-ends-limit`.

**How it showed.** The gateway that had not yet polled a control ended its limit, and the other gave it again up to 60 s later.

**Cause.** Whatever a gateway's schedule lacked counted as outdated, however old that schedule was.

**Fix.** An order is outdated only by a poll that began after it was seen. In doubt the gateway polls at once, and meanwhile lifts nothing and brings nothing back.

**Test.** `gateway/test_following.py`: the histories, and `test_a_gateway_that_cannot_poll_leaves_what_the_other_has_ordered`.
