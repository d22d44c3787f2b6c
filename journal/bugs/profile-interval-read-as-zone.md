# A span of time was read as a time zone

**How it showed.** Rows such as 2026-06-01 10:00-11:00 stretched the day to twice its length.

**Cause.** That is also a valid ISO time, 11 hours behind UTC.

**Fix.** A column with over two zones beside UTC, or whose zone moves in step with its clock, is refused. One row a day with the same span still
reads as a zone.

**Test.** `tests/scenario/test_profile_cover.py`.
