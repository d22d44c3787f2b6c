# A run that went on kept the report of its interrupted half

**How it showed.** A test of the operator's tools made a report of a killed `simulate`, and let it finish. The page still said "unproven", beside a summary that said "kept".

**Cause.** Only a new start removed what had been worked out from the record.

**Fix.** Going on does too.

**Test.** `test_a_record_that_has_lost_a_file_or_gained_a_report_ends_as_a_whole_run`.
