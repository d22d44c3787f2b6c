# A profile that ended at midday was held in silence

**How it showed.** The sun stayed at 0.99 from 13:00 to 20:00.

**Cause.** Nothing compared a profile's ends with those of the day.

**Fix.** A warning says which value is held, and how long. The missing values cannot be had. Sun that is down at that end gets none, since meters
leave out the night.

**Test.** `tests/scenario/test_profile_cover.py`.
