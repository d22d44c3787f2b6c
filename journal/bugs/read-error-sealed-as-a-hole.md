# A read error was sealed as a hole

Found by the outside check of 0a5b6a60 (records/read-error-sealed-as-hole). A passing EIO lost a breach and 10 s of accounts.

**Cause.** Any error counted as damage.

**Fix.** Only a missing or malformed piece does. The cost: a sector that stays unreadable holds the audit up until the budget is spent, or the piece is removed.

`tests/endless/test_kept_accounts.py` shows it.
