# A record held a fleet to a limit that a later one had ended, or forgot one that a restore brought back

**Found** by outside testing, `office/restored-limit-called-breach` and `office/record-backup-keeps-ended-limit`. Both gave "limit not kept" for as long as the run went on.

**Cause.** What a grid process notes at its start went by the orders that stand in the record, and took only a resume for an end. A limit also ends when a later one outlasts it.
So a restore did not give the earlier limit again, and a leap of the ticks could give a displaced one again. A record from a backup found no end of the first limit on the hosts, which forget it.

**Fix.** `standing_orders` drops displaced limits. A restore that gives one limit of a zone again gives them all, in their order. The signed end of a later limit that had begun now ends a recorded one, unless a host still holds that. A limit that is gone without such evidence stays a breach.

**Found on the way.** If a limit was given and resumed by hand within 10 s, the audit forgot it before it had ended the one before. That was a false breach in plain use. A limit is now forgotten only after it has displaced the others.

**Test.** `tests/orders/test_displaced_limits.py`, with 40 seeded histories against a model.
