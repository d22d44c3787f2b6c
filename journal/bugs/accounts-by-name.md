# A restore mixed up accounts

Found by the outside check of 0a5b6a60 (upkeep/restore-mixes-up-accounts). A roof was booked a battery's energy.

**Cause.** Ids were given out again, and accounts went by row.

**Fix.** They go by name, and the old ticks are sealed before an id changes hands. Findings gain two optional fields. Shelving the record was the other option; it needs every grid process that shares it to stop. Full records are not mended.

`tests/endless/test_kept_accounts.py` shows it.
