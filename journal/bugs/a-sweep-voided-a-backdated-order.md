# A sweep voided an order that was dated over a week back

**Found by** a review. From a computer whose clock was nine days behind, a pause with no end was acknowledged, and ended when a sweep that those boxes had missed reached them. If the sweep came first, the command never finished.

**Cause.** Its date came from the operator's clock alone.

**Fix.** An order with no end is dated no earlier than the middle one of the machines' clocks, since a sweep needs those to be right. An order that a later answer shows as swept is drafted again. **Cost:** none.

`benchmarks/models/order_sweep.m` checks the sweep's quorum for 2, 3 and 5 machines, and fails with two silent.

**Test.** `test_a_pause_from_a_clock_that_is_over_a_week_behind_outlasts_a_sweep_that_it_did_not_see`.
