# A resume of a limit was never acknowledged

**Found by** outside testing: `resume-of-lapsed-limit-never-ends` in `cells` and `mesh`, and `gateways/resume-of-outlasted-limit-hangs`.

**How it showed.** With no fault, `resume` exited with 3 however often it was repeated.

**Cause.** The end was void as it was signed, by its own date or by the other end beside it. So no controller said that it had saved it.

**Fix.** The date of an end makes nothing lapse. A controller has saved a fact if what it has saved voids that fact, as a store has.

**Test.** `orders/test_limit_facts.py`.
