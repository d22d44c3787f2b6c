# Sun step at the limit

**Seen.** The tick of a step of sun was unfair.

**Cause.** Curtailment was read as a share of a sun that no controller had yet seen.

**Fix.** It also fits as a share of the sun that its command answers, at any ratio and either way.

**Test.** `test_curtailment_answers_the_sun_that_its_controller_knew_of`.
