# An order to every zone made commands late

**Found by** runs on separate machines: 15 to 50% of commands were late for some seconds after a pause, a resume or a limit.

**Cause.** A host handed orders to its controllers before it worked out their commands, at a pace that aimed to fill half of the tick and often overshot.

**Fix.** A step hands out a fixed small share, and the rest follows the commands. [The decision](../decisions/a-hosts-tick.md#orders) has the figures.

**Test.** `test_a_real_hosts_step_hands_an_order_to_few_controllers_and_spare_time_does_the_rest` in `tests/orders/test_spent_orders.py`
