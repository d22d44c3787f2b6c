# A release had parts of two curves adopted, and was slow to say why it waited

**Found** by CI, in `test_a_release_waits_while_the_inverter_keeps_an_agents_setting[curve]`: after 15 s the agent had given no reason. It failed every time.

**Cause.** Since each setting gets 2 s to show, a release went on after an inverter had ignored the installer's points. It wrote the rest of that curve beside the agent's points, waited for each write, asked for the mixture to be adopted, and waited 5 s more.

**Fix.** No adoption is asked for until the stored curve shows the points. The reason comes after the first ignored write. The test is as it was.

**Test.** That one, and `test_a_release_asks_for_no_adoption_of_a_curve_whose_points_were_ignored` in `tests/agent/test_standby_mishaps.py`.
