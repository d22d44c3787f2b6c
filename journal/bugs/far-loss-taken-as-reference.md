# Far loss taken as reference

**Seen.** A link that lost 69% was held to the reference radio's share of silence.

**Cause.** `far_loss` was missing from the comparison.

**Fix.** It is compared.

**Test.** `test_a_radio_that_fades_with_distance_is_not_the_reference`.
