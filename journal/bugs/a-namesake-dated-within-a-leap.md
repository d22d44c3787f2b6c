# A namesake that was dated within a leap ended a pause

**Found by** an attack on [the rule for namesakes](../decisions/namesakes.md), by reading, and then shown on seeded leaps.

**Cause.** A leap prolongs only the orders from before it. One that was dated just after the leap's beginning was the later, and so replaced the pause, but it had already run out.

**Fix.** An order that is dated within a leap gets the rest of that leap. So a later date never gives an earlier end. Limits are as they were.

**Cost.** An order that is given in the second after a leap may last up to a second longer.

**Test.** `test_no_namesake_that_replaces_a_pause_ends_sooner_through_a_leap`.
