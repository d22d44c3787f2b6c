# After a reseed, old requests took effect again

**How it showed.** A tester of the hosts reseeded a one-host cluster. A late repeat with its old `seen_version` halved a rating again, and a restart of the grid process enrolled a retired device.

**Cause.** A reseeded record claimed to know every id. And the scenario's operator sends all past events again at each start, trusting the ids.

**Fix.** The record names the lost version as its previous page, with a bit that says not to seek it. A `seen_version` below that is refused. The operator's past events carry `seen_version` 1, which stands for a time before every change. A request with none is still taken: to refuse it, as after lost pages, would shut out every plain client for good.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_a_restart_does_not_play_the_scenarios_requests_on_a_reseeded_device_again` and `tests/durable/test_reseeded_ids.py`.
