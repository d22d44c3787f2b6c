# An NSRDB file with GHI alone was refused

**Found by** outside testing: `nsrdb-as-downloaded-refused`.

**How it showed.** The message asked for the file as downloaded, which it was.

**Cause.** The reader needed DNI and DHI, and had one cure for every error.

**Fix.** Erbs's model gives both from GHI. The message names what a file needs. One with an empty zone is still refused.

**Test.** `tests/launch/year/test_files.py`, global irradiance alone.
