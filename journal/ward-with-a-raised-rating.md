# A dead roof whose rating had been raised stayed out of band

**How it showed.** The independent check's `third-at-noon`, seed 61: one customer stayed at 1.0503 pu for 36 s, while its zone rested at a ratio of -1. Operators had raised that roof's rating by a third before its host died.

**Cause.** By reading: a guardian's margin for its ward is worked out at commissioning, and no change of rating reaches it. With the first rating the same run keeps every promise. The last release breaks it in the same way.

**Wrong guess.** I took it for a result of the latest changes to spills, but the deaths alone did not show it.

**Not tried.** It was found too late for a fix. A guardian often holds a copy of its ward's record, and could scale the margin by that.

**Test.** `test_a_roof_whose_rating_was_raised_before_its_host_died`, an expected failure.
