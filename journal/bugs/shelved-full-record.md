# A shelved full record had no accounts

Found by the outside check of 0a5b6a60 (records/shelved-full-record-no-accounts). It had neither accounts nor `.unsealed`.

**Cause.** Only rolling records were marked.

**Fix.** Full ones are too, and are checked before the mark goes. The next stop of a grid process takes that check's time.

`tests/endless/test_kept_accounts.py` shows it.
