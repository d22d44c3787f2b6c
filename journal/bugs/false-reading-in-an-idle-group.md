# A false reading in an idle group

**Seen.** Feeder seeds 470003 and 470069 with member regulators broke fairness by one tick, as a stuck sensor came free. A rule that answered a spike did so too.

**Cause.** Excuses were dropped while a whole group was neutral. But a command answers the reading of the tick before, when the group was still idle. In a busy group the same move was excused.

**Fix.** A false reading's excuse lasts as it does in a busy group.

**Test.** `test_a_false_reading_excuses_its_answer_in_an_idle_group_too`.
