# A `split-key` that was cut short could not be repeated

**Found by** the outside check of 0a5b6a60: `upkeep/split-key-cannot-be-repeated`. It left an empty `operator-key`, which every repeat refused.

**Cause.** That one file was written in place, and never synced, so a power cut could also keep the credentials and lose their key.

**Fix.** It is written like every other secret: whole or not at all, and synced.

**Tests.** `tests/keys/test_killed_tasks.py` cuts this and each other key task short at every file and every round of calls. That found nothing more.
