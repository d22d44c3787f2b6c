# Fallback unjudged if mute

**Seen.** A rule with a radio that sent nothing could swing by 0.8.

**Cause.** Fallback was dropped for a run without a transmission.

**Fix.** Only a rule that has no radio is not judged.

**Test.** `test_a_rule_that_has_no_radio_is_not_judged`.
