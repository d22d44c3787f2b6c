# A finer scale factor cost a device its command

**How it showed.** The pilot's `cloud-faults` broke fairness: one agent logged "VarSet reads 1892.4 after 1892 was written", and let go for some seconds.

**Cause.** The scale factor changed between its read and its write. The second try rounded the command anew, more finely, and was held against the first rounding.

**Fix.** Each try writes the same values.

**Test.** `tests/agent/test_odd_settings.py`: `test_a_scale_factor_that_becomes_finer_under_a_write_costs_no_command`.
