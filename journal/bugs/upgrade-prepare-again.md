# Preparing again lost every change

The upgrade step said to run `prepare` again. That drew a new cluster id, each agent refused its old folder and advised another `--data`, and there it started from its settings.

`prepare --agents` now goes on with the earlier cluster, if `--out` is its folder or lies beside it (`cluster/earlier_agents.py`). An option would have left the
plain step to lose. Letting an agent take any cluster's folder would have let it take a stranger's.

The same step could lose more: a device's number and rating give its record its meaning, so a change to either is refused; a `revert_s` set by hand is kept,
since another one disengages; and an agent that is started in the new folder, away from its data, refuses and says where that is.

Tests: `tests/durable/test_agent_upgrade.py`, on folders that real agents of b27fd7b and 00ae572 wrote.
