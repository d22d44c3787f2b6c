# With meters on the wires, every real run was unproven

**Found** by outside testing, `verdicts/meters-erase-the-verdict`. A fifth of all commands counted as late, on idle cores.

**Cause.** A meter's controller took the flow that it read for its own output. No first command could ramp from there, so none was ever given.

**Fix.** A sensor's controller sees no output of its own.

**Test.** `test_meters_are_on_time_so_a_real_run_with_them_has_a_verdict` in `tests/opendss/test_element_meters.py`.
