# Hosts ignored a restarted grid process

**How it showed.** It had not saved for 20 s, went back that far, and nothing was commanded until it had made the ticks good.

**Cause.** Hosts drop any tick that they have seen.

**Fix.** The grid process skips to the last second that a host or its record has seen. Letting hosts go back would have needed every timer, the radio and the audit to bear it.

**Test.** `test_lost_and_old_data_take_back_no_installation_no_change_and_no_tick` in `tests/cluster/test_grid_data.py`.
