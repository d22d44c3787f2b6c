# A weather file in UTC was not noticed

**Found by** outside testing: `weather-file-in-utc-not-noticed`.

**How it showed.** Half of the sun was lost.

**Cause.** Only plain CSV files had their noon checked.

**Fix.** The middle of the light is held against the noon of the file's longitude. Rows that fit UTC are moved, and others over 1.5 h off are refused. A zone of 0 takes `--utc-offset-h`.

**Test.** `tests/launch/year/test_files.py`, a weather file's clock.
