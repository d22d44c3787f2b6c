# A capacitor on a clock crashed the import

**How it showed.** KeyError, exit 3.

**Cause.** The watched element was looked up before the control's type, and such a control watches none.

**Fix.** The type comes first.

**Test.** `test_the_state_is_that_in_which_the_script_ends` in `tests/opendss/test_as_written.py`.
