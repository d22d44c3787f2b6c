# A campaign on feeders said "99%, 1 s left" from its start

**How it showed.** Ordinary use found it: a campaign on `feeders`, run to judge a change, showed that line throughout.

**Cause.** Each seed's import counted its own steps, dozens of them, toward the campaign's count of seeds.

**Fix.** They go to an inner count that is never shown.

**Test.** `test_a_campaign_counts_its_seeds_and_not_the_steps_of_their_imports` in `tests/launch/test_progress.py`.
