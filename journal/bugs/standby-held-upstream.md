# Standby held upstream

**Seen.** A bus that fairvolt's own standby settings held out of band was excused as held upstream.

**Cause.** Only a commanded regulator was no holder.

**Fix.** It is a breach, unless another bus of that regulator is near the other edge, where no setting would do.

**Test.** `test_the_product_s_own_standby_settings_are_no_excuse`.
