# The first few sites were not the list's

**Found by** outside testing: `first-few-are-not-the-lists`.

**How it showed.** "The first 2" had the figures of ranks 7 and 8.

**Cause.** `Plan.first` gave too few boxes to homes, while the list began with the regulators.

**Fix.** It is always a head of the list, and at least the regulators and one home. Each row is named by the boxes that ran.

**Test.** `tests/launch/year/test_sites.py`, the first few are the head of the list.
