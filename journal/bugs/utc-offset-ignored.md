# The offset from UTC was ignored

**Found by** outside testing: `utc-offset-ignored`.

**How it showed.** Unmarked UTC times put the evening peak at midnight, with 20% more losses.

**Cause.** The offset applied only to times with a zone.

**Fix.** It applies to unmarked times too. One option serves two files, so an unmarked sun is moved only if that brings its light nearer to noon. Beside a sun that is marked as UTC, an unmarked load stays local, as it did before, and the study names the doubt.

**Test.** `tests/launch/year/test_files.py`, UTC by the option, and the two tests of the offset.
