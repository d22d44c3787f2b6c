# Damaged findings wiped sound accounts

Found by the outside check of 0a5b6a60 (records/damaged-findings-wipe-accounts). One flipped bit left the month with its last minutes.

**Cause.** The month was begun anew, and its accounts replaced.

**Fix.** It is rebuilt from its periods, with the stored accounts where those are fuller. Accounts that would shrink are first copied aside.

`tests/endless/test_kept_accounts.py` shows it.
