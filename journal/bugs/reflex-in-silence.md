# The reflex let silent zones' customers out again

**Found by** the outside check of 0a5b6a60, `rule/silent-reflex-fades-too-late`, which also proposed the fix. Customers left the band again 17 s after a step of load, and fallback broke.

**Cause.** The reflex fades by the clock, counting on a plan to take over. Alone there is only the curve, from which the reflex hid the need until the lane had settled.

**Fix.** A lane that is alone fires no reflex, except to end a push the other way (`act/reflex.py`). A silence that begins just after the jump is not covered.

**Cost.** On a silent street of 90 homes the first spell grew from 3.2 to 5.5 s. Three weaker ones, which broke fallback, now keep every promise; but a customer whom its own device cannot hold stays out for all 50 s, where the longest spells were 11 to 39 s.

**Test.** `test_slow_silent_lanes_come_to_rest_in_time_after_a_step_of_load` in `tests/control/test_changed_devices.py`. See also the [paired counts](help-that-is-not-given.md#paired-counts).
