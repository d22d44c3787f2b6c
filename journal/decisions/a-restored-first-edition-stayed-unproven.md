# A restored first edition stayed unproven

Found by a tester. A cluster went back from a later edition to a backup of its first, and its new record's verdict was "unproven" for good.

**Cause.** Only later editions noted the tick at which their record begins, so all before counted as missing.

**Fix.** Any record that follows a shelved one of its cluster notes that tick. So does a start at tick 0, or a later restart would have hidden the ticks before it.
A first edition whose record was lost stays unproven, as those ticks are missing indeed.

Test: `tests/cluster/test_next_record.py::test_the_record_of_a_restored_first_edition_begins_where_that_goes_on`.
