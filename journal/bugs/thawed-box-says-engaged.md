# A replaced box said "engaged"

**How it showed.** A thawed box whose replacement had been released answered `status` with that mode until it left.

**Cause.** The mode came from the last record that it knew.

**Fix.** It says `recovering` whenever its record is in doubt.

**Test.** `tests/agent/test_answers.py`: `test_a_thawed_box_does_not_say_that_it_is_engaged`.
