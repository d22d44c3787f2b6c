# Resume with missing pieces

**Seen.** A command went on over a gutted record, and called it complete.

**Cause.** Only the fingerprint was checked.

**Fix.** Each checkpoint lists the record's files and their sizes. If one is gone, the run starts again.

**Test.** `test_a_record_that_has_lost_a_file_or_gained_a_report_ends_as_a_whole_run`.
