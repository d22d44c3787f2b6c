# An earlier release's record lost its operator's starts

**Found** by a tester who read the change that gives a scenario's orders while the recorder loads.

**Cause.** That change also stopped reading `operator_starting`. In a record of d3b1aac3, `check` then took the operator for present in ticks in which it gave no orders.

**Fix.** The key is read again. Nothing writes it.

**Test.** The last one in `tests/endless/test_ungiven_orders.py`.
