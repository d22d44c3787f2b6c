# Orders since the backup of an earlier edition came again in the audit

**Found** by a review of the known issue on orders that a restore has undone.

**Cause.** Such a restore begins a new record at the tick of the backup. That took over all events of the old one, so later orders fell due a second time, and nobody obeyed them.

**Fix.** If the last record was of a later edition, only events up to the saved tick are taken over. A tester then found that the next edition took the events of the dropped one, which had the highest number. It now takes those of the record that was written last. Going on from the last tick of the later edition was weighed: it would end at once a scenario whose duration that edition had lengthened.

**Test.** `endless/test_backups.py::test_a_restore_of_an_earlier_edition_repeats_no_order_since_its_backup`. It was not run on real processes.
