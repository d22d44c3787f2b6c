# A judge could leave out what it remembers, unnoticed

**Found** by a review.

**Cause.** Each judge lists what it carries over a seam, and nothing checked the lists.

**Fix.** A test compares every number in a period's auditor with one that has seen the whole run. Any that differs must be listed with its reason.
It showed fairness's clocks, so a time to fair of over 2 minutes is now exact. It also shows that swings are begun again, which is a known issue.
Carrying all of an auditor was not chosen: its insides would become a stored format. The share of silence is now also judged once an hour has been audited.

**Test.** `tests/endless/test_state_at_seams.py` and `tests/endless/test_seams.py`.
