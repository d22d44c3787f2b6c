# A derating during a pause drops the vars of an inverter's own curve

**Found by** the known issues. It is still open.

**Cause.** On hosts, a new rating reaches the inverter with a set-point. A paused controller's set-point is neutral, so it ramps the vars of the inverter's own curve toward 0 until the rating has been taken.

**Tried, and not kept.** The set-point kept the vars that the curve had last given, inside the new rating. One run of the test's scenario each:

| | highest voltage | bus-ticks over 1.05 pu | audit |
|---|---|---|---|
| as it is | 1.056 pu | 318 | more time out of band |
| keeping the curve's vars | 1.046 pu | 0 | order not obeyed: its command is not neutral |

That trades harm for a command under a pause, which crews rely on. A mend must carry the rating with no set-point.

**Test.** `orders/test_open_orders.py::test_a_slight_derating_during_a_pause_puts_no_customer_out_of_band`, an expected failure.
