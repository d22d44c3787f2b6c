# A missing temperature was read as heat

**Found by** outside testing: `epw-missing-temperature-read-as-heat`.

**How it showed.** A June of 99.9 took 30% of its sun.

**Cause.** Only irradiance was screened for marks.

**Fix.** A temperature or wind speed that cannot be takes the same hour of the nearest days, and the study says so.

**Test.** `tests/launch/year/test_files.py`, marks for no reading.
