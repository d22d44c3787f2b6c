# A campaign on feeders said "99%, 1 s left" from its start

**How it showed.** In campaigns that were run to judge changes.

**Cause.** Each seed's import counted its own steps, dozens of them, toward the campaign's count of seeds.

**Fix.** They go to an inner count that is never shown.

**Test.** `test_a_campaign_counts_its_seeds_and_not_the_steps_of_their_imports`.
