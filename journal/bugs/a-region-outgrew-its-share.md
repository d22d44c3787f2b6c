# A region outgrew its share of the record

Found by the outside check of 0a5b6a60 (records/installations-outgrow-share). 76 s were dropped unjudged, with most of the budget free.

**Cause.** Shares came from the tables, and trimming came before sealing.

**Fix.** Unjudged ticks go only when the audit is behind and the whole budget is spent. Other regions' old ticks make room.

`tests/endless/test_kept_accounts.py` shows it.
