# The Python API left out a running cluster's last minutes

**Found** by a tester: `Run.devices()` ended at 33 s of 94, and raised Arrow's error before the first period was sealed.

**Cause.** It read only the sealed table.

**Fix.** It adds the whole seconds of the detail that is not yet sealed.

**Test.** `test_the_python_api_has_the_rows_of_seconds_that_are_not_yet_sealed`.
