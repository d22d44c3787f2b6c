# A falling command was called disobedient

**Found** by a review, in generated scenarios.

**Cause.** Under a reserve, an expired set-point on its way down counted as a command. Under a pause, an epoch's first command had to fall a full step, though its ramp counts from the output.

**Fix.** Only accepted commands that do not fall at full ramp count. An epoch's first must only not rise.

**Test.** `tests/audit/test_reach_of_orders.py`.
