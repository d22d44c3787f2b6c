# A torn installation stopped the grid process for good

**How it showed.** A full disk cut one append to `joins.jsonl` short. The repeat went onto the same line and was acknowledged, and no later start could read the file. A failed sync gave two devices one id.

**Cause.** An append that failed was taken for one that had not happened.

**Fix.** Installations are a ledger with a checksum, replaced whole. One that could not be synced keeps its id and its name, is tried again, and gets 503 meanwhile. A record with such lines is read through them.

**Test.** `test_a_failed_sync_acknowledges_nothing_and_gives_no_id_twice` and `test_a_records_list_is_read_through_what_failed_appends_left_in_it` in `tests/cluster/test_installations.py`.
