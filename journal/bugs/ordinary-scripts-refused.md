# Ordinary scripts were refused

**How it showed.** A harmonic study, a variable as a file name, and a comment with no space before it each stopped the import.

**Cause.** Lines were matched by patterns, not split.

**Fix.** See [import-runs-export](import-runs-export.md) and [solve-then-lock-taps](solve-then-lock-taps.md).

**Test.** `test_a_harmonic_study_does_not_stop_the_import`, `test_a_variable_can_name_a_file` and `test_the_state_is_that_in_which_the_script_ends`
in `tests/opendss/test_as_written.py`.
