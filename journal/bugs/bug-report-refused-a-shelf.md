# `report` refused a shelf of one grid process among several

**Found** by a review. `earlier-records/before-restore-…` has the ticks of one grid process, and `report` said that a region had none to show.

**Cause.** Only a rolling record left such regions out of its pictures.

**Fix.** Any record does, with a remark.

**Test.** `cluster/test_restored_record.py`, on two grid processes.
