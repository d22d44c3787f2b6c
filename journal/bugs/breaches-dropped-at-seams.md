# Breaches after a break were dropped without a doubt

Found by the outside check of 0a5b6a60 (records/minute-after-hole-called-kept and edition-first-minute-unjudged). A 25 s spell gave exit 0.

**Cause.** The audit relied on a hole that another period held.

**Fix.** Each breach that it drops leaves its promise unproven.

`tests/endless/test_seams.py` shows it.
