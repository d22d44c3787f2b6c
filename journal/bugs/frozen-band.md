# A frozen controller kept a band that had ended

**Found by** the outside check of 0a5b6a60, `rule/frozen-controller-keeps-ended-band`. Its zone spilled 23% of its sun for good.

**Cause.** The order's end changed the settings once, during a scripted freeze, and the thaw put the old state back.

**Fix.** Only running controllers review their orders.

**Test.** `test_a_controller_that_is_frozen_as_a_band_ends_lets_go_of_it` in `tests/orders/test_catching_up.py`.
