# A floor that was passed between two editions was forgiven

**Found** by a review.

**Cause.** Every battery could begin an edition outside its range, since new tables may move that.

**Fix.** Only one whose row has changed may. The others are held to their last charge in the earlier record, if its ticks are still there.

**Test.** `tests/endless/test_later_editions.py`.
