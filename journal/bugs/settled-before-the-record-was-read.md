# A grid process refused the right data after an upgrade

**How it showed.** `test_the_right_data_may_follow_a_first_start_without_it[another]` failed once in CI, with "connection refused". It failed in 1 of 40 runs on busy cores, and in 2 of 16 with hosts that were frozen at random for up to 1.5 s.

**A wrong guess.** The test restarts the grid process only if that exits before it logs `started`, so a late exit seemed likely. The kept logs showed another thing: the third start exited with 2, saying that neither the hosts nor the record knew three installed devices. The record had them.

**Cause.** `InstallApi.tend` took over the earlier release's installations if the ledger was settled, and only then let the ledger settle. So they came one call later. If a round of listening ended between those two calls, `InverterState` found a settled ledger without them, and gave up. Nothing was lost, but a supervisor does not restart after exit code 2.

**Fix.** The ledger settles first, and the record's installations follow in the same call.

**Test.** `test_the_earlier_releases_data_may_come_after_the_hosts_ledger_has_begun` in `tests/cluster/test_upgrade_on_lost_data.py` runs in virtual time, where each round has one call. It failed every time before the fix.
