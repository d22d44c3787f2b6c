# An old folder engaged again

The `agent.json` of b27fd7b held the engagement, and was never rewritten. A released agent that lost its record inherited it a second time, and wrote.

The file is now rewritten as soon as the agent is current, which is when its record has the engagement, and before any request is answered.

Test: `test_the_old_engagement_is_not_inherited_a_second_time`.

That file also held the id of the last `engage`, which the upgrade dropped. A client that repeated it made a released box probe and drive again. The record now takes that id with the engagement.
The test is `test_an_engage_from_before_the_upgrade_is_not_carried_out_again`.
