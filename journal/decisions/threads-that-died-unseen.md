# Threads ended at their first unforeseen error

A lead of the outside check of 0a5b6a60. The threads that save state, trim the record and write the log caught only the errors of disks and input. After any other, such as a `MemoryError`, the process ran on without them.

Each now goes on. A failed save is counted, reported and repeated like any other.
Ending the process at any thread's failure was weighed, but a fault in bookkeeping must not stop control.

Tests: `tests/cluster/test_unseen_failures.py`.
