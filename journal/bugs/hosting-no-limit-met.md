# Hosting called the largest size that it tried the most

**How it showed.** 960 kW at 13% loading, on a line that carries 8,640 kVA.

**Cause.** The sizes ended at 8 times the feeder's load, and the words did not look at whether a limit was met.

**Fix.** Sizes go on doubling while they pass, up to 4,096 times. If even that passes, the answer says "at least" and ranks no fixes.

**Test.** The first two in `tests/launch/test_hosting_words.py`.
