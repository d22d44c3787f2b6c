# A month's accounts were never written

Found by the outside check of 0a5b6a60 (records/month-accounts-never-written). A stop just after a seal left the month short for good.

**Cause.** Only the call that changed a month wrote its accounts.

**Fix.** Every seal holds each month's findings against `accounts.npz`, which is now written after the CSV. File times were the other option; they race between grid processes. It costs one read of each month's accounts for each seal.

`tests/endless/test_kept_accounts.py` shows it.
