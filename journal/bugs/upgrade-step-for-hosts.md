# The upgrade step for hosts lost their changes

**How it showed.** A test of the tools followed the changelog's "run `prepare` again" for a cluster of hosts. Every change and installation was gone.

**Cause.** The advice was wrong. A folder serves one run, and a new one is another cluster. The refusal of the old data then advised only to choose other data.

**Fix.** The changelog says to keep the folder until its run is over, and the refusal says how to keep the changes. That way is tested by `tests/cluster/test_released_cluster.py`.

**What was still silent.** Reading the code showed that a new cluster on its default data got no refusal, and that its grid process replaced the earlier record. For an earlier release that is the only copy of the installations. It now refuses an unfinished record of another cluster that shows a change or an installation, and `prepare` says that it begins anew. See `test_a_cluster_that_is_prepared_anew_does_not_replace_the_only_copy_of_installations` and the next, in `tests/cluster/test_grid_data.py`.

With a new folder, new data and a new record nothing is touched, and the earlier cluster can be started again. `prepare` does not refuse earlier addresses, as it does for agents: every next run uses them, and only the grid process's machine knows whether the last has ended.
