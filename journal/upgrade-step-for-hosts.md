# The upgrade step for hosts lost their changes

**How it showed.** A tester of the tools followed the changelog's "run `prepare` again" for a cluster of hosts. Every change and installation was gone.

**Cause.** The advice was wrong. A folder serves one run, and a new one is another cluster. The refusal of the old data then advised only to choose other data.

**Fix.** The changelog says to keep the folder until its run is over, and the refusal says how to keep the changes. That way is tested by `tests/cluster/test_released_cluster.py`.
