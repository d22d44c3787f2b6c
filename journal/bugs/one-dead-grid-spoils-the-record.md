# One dead grid process made the whole record unreadable

**How it showed.** A test of the tools killed one of two grid processes. The other marked the record complete, and `check` refused it as damaged.

**Cause.** Each process spoke for the whole record.

**Fix.** A process calls the record complete only if no region in its folder stops short. It cannot see a part that is copied in later, so with several grid processes a short region is read, and the audit says that it ends early.

A second test killed one before its first piece, which passed for a part that lives elsewhere. So `run.json` lists the processes that write to its folder. `report` still refuses a record in which a region has no tick at all.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_the_record_can_be_read_if_one_of_two_grid_processes_dies`.
