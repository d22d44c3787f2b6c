# A killed `prepare --agents` drew no roster when it was repeated

**Found** by a review. The boxes then told an outdated folder nothing of a new street, so `release --all` from it could exit with 0.

**Cause.** A new box's file is put in place first. The repeat took that file for proof that the box was listed before.

**Fix.** It goes by `placement.json`, which is replaced after the plan with its rosters.

**Test.** `keys/test_true_answers.py`, with a kill at four files.
