# A cut that was never written

**How it showed.** A 10 kVA inverter, commissioned at 7.6, was raised to 10 and cut to 8. The cut was called in force, and the roof gave its
full power.

**Cause.** A limit was written only when the scale was under 1, as if the commissioned rating were the inverter's own.

**Fix.** `Ratings.is_cut` compares the rating with the nameplate, at the vars that are asked. The hourly lapse on a Fronius had the same
test, and now waits while the command holds a cut.

**Test.** `tests/agent/test_nameplate.py`: `test_a_rating_below_the_nameplate_is_written_whatever_its_scale`,
`test_a_command_that_holds_a_cut_is_not_left_to_lapse`.

**Other ways, and what is left.** Comparing kW alone misses a rating whose kVA is the tighter bound. The price: a roof that is listed below its
nameplate loses what lies above 99.5% of its rating.
