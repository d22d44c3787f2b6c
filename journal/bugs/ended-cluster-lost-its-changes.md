# A cluster's end lost its changes

**Showed.** Once a cluster had reached its `duration_s`, which every embedded scenario has, `prepare` refused it, and a new cluster lacked every change and installation.

**Cause.** Only a grid process, with a majority of its hosts, can say what was installed, and it refused to start after the end.

**Fix.** It now starts, catches up with its hosts and answers `prepare` and `handover`, but steps no tick.

**Not taken.** `prepare` could read the ledger from the grid process's data, but that may be old, or on another machine. Asking the hosts would be a second reader of their quorum.

**Test.** `test_a_cluster_that_has_ended_is_prepared_again`, in `tests/cluster/test_separate_machines.py`.
