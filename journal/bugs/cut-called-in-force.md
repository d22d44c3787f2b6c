# An agent called a cut "in force" while its inverter read past it

**Showed.** A battery of 7.6 kVA that kept giving 0.3 kW after a cut to 0 got `in_force: true`. So did one that ignored a cut to 94%.

**Cause.** So that a meter which is off holds up no answer, a settled reading up to 5% of the kva out counted as inside.
Nothing on the box tells such a meter from an inverter that gives too much.

**Fix.** The answer still comes, since the change is stored and commanded. Past 1% it has `in_force: false`, and says what was read.
The 1% is for standby draw and rounding, which no command changes.

**Test.** `test_a_cut_that_the_output_stays_a_little_past_is_not_called_in_force`.

**Not taken.** A smaller allowance alone leaves a meter that is 2% high at 503 for ever. Commanding further inside until the reading fits
makes the answer true only for that moment, and cannot go below 0.
