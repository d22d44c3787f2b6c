# Rounding ended a restarted controller's hold

**Found** while tracing a test that an earlier fallback broke.

**How it showed.** A roof that spilled 23% restarted in a silence. After 1.5 s it dropped its whole spill, and its bus went to the limit.

**Cause.** A hold ends once the rule wants more vars than the command in force. With all vars on both sides, the last bit decided that.

**Fix.** More means a thousandth of a kvar more. With equal vars, the kW decide.

**Test.** `test_with_all_its_vars_only_a_deeper_spill_ends_the_hold`.
