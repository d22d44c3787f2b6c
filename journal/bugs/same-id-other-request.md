# Another request under a used id was acknowledged

**Showed.** `kva` 5.69 and then 5.19 under one id: both acknowledged, one applied.

**Cause.** A record kept 48 bits of the id and 16 of what was asked.

**Fix.** Formats 4 and 5 keep a 64-bit hash of id and kind, and for a rating a second that includes the number. Twice as many
pages are kept, so 16,384 changes are still remembered. Ids that were stored earlier keep their 16 bits: nothing more is known of
them.

**Test.** In `tests/durable`: `test_answers.py`; `test_earlier_stores.py` has a record of the old format that is one hash short of
a page.

**Not taken.** Wider hashes were not built: a whole record would grow from 10 radio parts to 17, and the hosts' datagrams would
change.
