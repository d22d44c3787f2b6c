# Daylight saving shifted the load

**Found by** outside testing: `summer-clock-shifts-load`.

**How it showed.** Load came an hour late for eight months, with 8% more losses.

**Cause.** Only times with a zone were moved to standard time.

**Fix.** `summer_time.py` looks for the short or long day in the weeks in which clocks change. A missing hour alone counts only on the very night, and if no other night lacks one. A file with 24 rows on each day shows nothing, and is read as standard time, which the study says.

**Test.** `tests/launch/year/test_files.py`, daylight saving and scattered gaps.
