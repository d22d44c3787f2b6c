# A restore of a steady fleet broke fairness

**Found** by outside testing, `office/restore-called-unfair`. Fairness was "broken" 0.3 s after the start from a backup.

**Cause.** Ticks stand still while a grid process is down, so the audit knows a restart of controllers by their higher epochs. After a restore the epochs are no higher, and it saw no change of members.

**Fix.** A restore in the record counts as a restart of every controller, which it is.

**Test.** `test_a_restore_starts_every_controller_again_though_no_epoch_rises` in `tests/audit/test_false_breaches.py`.
