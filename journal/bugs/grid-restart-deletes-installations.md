# A restart deleted the installations

**How it showed.** With `run.json` lost to a power cut, the grid process began a new record, which removed the only list of installed devices, and then crashed at every start.

**Cause.** Installations lived in `--out`, which may be replaced.

**Fix.** They live in `--data` and on the hosts, and the record gets a copy at each start. The first start on an earlier release's data takes them over from the record, and refuses if they are not there.

**Test.** `tests/cluster/test_grid_data.py`, whose starts each get a new `--out`.
