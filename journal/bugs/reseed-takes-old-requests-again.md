# After a reseed, old requests took effect again

**How it showed.** A test of the hosts reseeded a one-host cluster. A late repeat with its old `seen_version` halved a rating again, and a restart of the grid process enrolled a retired device.

**Cause.** A reseeded record claimed to know every id. And the scenario's operator sends all past events again at each start, trusting the ids.

**Fix.** The record names the lost version as its previous page, with a bit that says not to seek it. A `seen_version` below that is refused. A `seen_version` of 0 counts as one from before every change. The scenario's operator always sends one. If it is refused, it asks the device for its version, and trusts that only within 5 s of the event's tick: no record is lost and reseeded so quickly. A request with none is still taken: to refuse it, as after lost pages, would shut out every plain client for good.

**What failed.** A second test broke the first fix three ways. It took 0 for none, so a device's first change was still applied twice. The operator's own last version shut out its new events for good. And its guess of which events were past, from the tick at its start, was wrong if a late host moved that tick on.

**Cost.** On a reseeded device, an event of the scenario that is held up for over 5 s may be refused. To count the wait as fresh would apply an old event twice if a grid process on empty data replays the scenario while the host is away.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_a_restart_does_not_play_the_scenarios_requests_on_a_reseeded_device_again` and `tests/durable/test_reseeded_ids.py`.
