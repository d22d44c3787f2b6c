# Under a rule with no frames, some controllers never got a pause

**Found by** a tester, on real hosts under `local` and `ieee1547`: a host that was cut off during `pause --via`, and controllers that were frozen during any pause.

**Cause.** Both were left to the digests, which ride on frames.

**Fix.** Under such a rule a host announces what it is given with `--via` too, and fetches for a controller that thaws. **Cost:** none under the default rule.

**Tests.** `test_frozen_controllers_get_the_pause_that_they_missed_under_a_rule_with_no_radio`, and the next.
