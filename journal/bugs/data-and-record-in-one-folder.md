# One folder for a grid process's data and its record lost installations at an upgrade

**How it showed.** A test of the tools gave one folder as `--data` and `--out`, as earlier releases allowed, upgraded, and restarted the grid process before its hosts were up. It exited with 2, and the installation was left only in a file that was set aside.

**Cause.** The sealed ledger and the record's plain copy were both `joins.jsonl`. Each was taken for a damaged one of the other.

**Fix.** In a record's folder the ledger is `own-joins.jsonl`. To refuse that layout would have stopped clusters that ran before.

**Test.** `test_one_folder_serves_as_data_and_as_record_through_an_upgrade_and_a_restart` in `tests/cluster/test_grid_data.py`.
