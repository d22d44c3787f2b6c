# An old folder engaged again

The `agent.json` of b27fd7b held the engagement, and was never rewritten. A released agent that lost its record inherited it a second time, and wrote.

The file is now rewritten as soon as the agent is current, which is when its record has the engagement, and before any request is answered.

Test: `test_the_old_engagement_is_not_inherited_a_second_time`.
