# Driven while not enrolled

**Seen.** A doctored record curtailed a roof that takes no part, and kept durability. So did one that commanded kW of an absent device.

**Cause.** The rule looked only at devices that are off the grid, and only at their kvar.

**Fix.** Neither command may grow on a device that is not enrolled.

**Test.** `test_nothing_that_is_not_enrolled_may_be_driven`.
