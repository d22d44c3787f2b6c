# A second `prepare` dropped the warning about other limits

Found by a tester. After a lower ramp limit and two runs of `prepare`, the second said to restart one at a time, and doing so broke the ramp.

It compared limits with the folder's last edition, which no machine ran yet. The plan now keeps the last edition that changed limits, and `prepare` warns until every machine says that it runs that or a later one.
Nothing but the warning guards against the mix, as before.

Test: `tests/cluster/test_changeover.py::test_prepare_warns_of_other_limits_until_every_machine_runs_them`.
