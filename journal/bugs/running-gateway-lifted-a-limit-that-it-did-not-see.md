# A running gateway lifted a limit that its figures did not show

**Found by** a tester, on real hosts.

**How it showed.** A control of 90% waited behind one of 0%. A person gave 0% for two minutes, 20 s before that one ended. The roofs went to 90%, and the person's limit was gone. With 10% it held. In virtual time, the same befell a person who renewed a limit behind which a control waited.

**Cause.** The gateway looked at a zone when its figures changed, and otherwise once a minute. A limit that equals the one in force changes no figure, so the waiting order began on top of it.

**Fix.** For the 30 s before an order begins whose controls began earlier, it looks every second, or every 10 s through one box. A limit that is given after the last of those looks is still lifted: see [the decision](../decisions/gateway-invariants.md#a-control-that-another-interrupts).

**Test.** `test_a_running_gateway_lifts_no_limit_that_the_figures_do_not_show` in `gateway/test_following.py`.
