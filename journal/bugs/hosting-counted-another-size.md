# `hosting` tried one size and counted another

**Found** by a tester. A derating in the scenario's last tick made the answer too low.

**Cause.** A roof counted with its last rating, but ran with its first until the event.

**Fix.** The roofs' retirements, enrollments and deratings are folded into the tables before any trial.

**Test.** `test_a_roof_counts_only_for_what_the_scenario_leaves_of_it`, at 11.9 s.
