# A repeated `handover --restart` never ended

**Found by** a tester, who killed the command once the machines had moved and before it had switched its own folder.

**How it showed.** Each repeat exited with 3, and said that the sound added host had "data of a handover that no earlier machine knows of". The folder went on listing the old hosts, so a pause missed devices or was not acknowledged. That happened in 2 of 2 runs. Without `--restart` the repeat worked.

**Cause.** An added host is a stray if it has moved and none of the earlier machines has. The restarts go one host at a time, and the added host's turn asked no earlier machine, so "none" was true of an empty list.

**Fix.** Only a step that asks all staying machines names a stray. Such a step always comes before a move.

**Test.** `cluster/test_stray_host.py::test_a_repeat_with_restart_takes_no_added_host_for_one`.
