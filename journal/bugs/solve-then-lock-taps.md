# Taps that were locked after a solution went back to neutral

**How it showed.** `Solve`, then `Set controlmode=off`: 0.926 pu where OpenDSS has 1.001.

**Cause.** Every `Solve` was dropped, and `Estimate` too.

**Fix.** Snapshots are solved as written, and `Estimate` allocates the loads. A daily or yearly series can take minutes, so it is skipped; if the script
then ends with a control locked, it is read again with its series. A skipped series does not change a battery's charge. Other studies are never run, which also lets a script with
`Solve mode=harmonics` import (`ordinary-scripts-refused`).

**Test.** `test_the_state_is_that_in_which_the_script_ends` and `test_taps_that_are_locked_after_a_series_are_its_last` in `tests/opendss/test_as_written.py`.
