# The record missed a restore, a pause's end and a killed process's last minutes

**Found** by outside testing, as rows K248, K249, K253, K255, K257 and N12 of its list.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a host given up after a restore, an undone pause stood in the audit | A restore was noted only once every host had told its disk's age | Most hosts are enough, if one of them has seen a tick of that process. A quorum was tried first, but of three hosts that is all three | `test_an_undone_order_ends_in_the_record[True]` |
| A restore excused a loss in another grid process's regions | A full record did not say who had which region | It does, and restores and starts count by region | `test_a_restore_excuses_no_loss_in_the_regions_of_another_grid_process` |
| A timed pause was "not obeyed" during a replay | Controllers end it by the clock, and the audit went by the replayed tick | The audit adds the recorded lag | `test_a_timed_pause_runs_out_by_the_clock_while_a_grid_process_replays` |
| `accounts/` lacked a killed process's last minutes | `check` sealed only regions whose process had noted its stop | It also seals those whose ticks are over 40 s old | `test_minutes_that_a_stopped_grid_process_had_no_time_for_reach_the_monthly_accounts[True]` |
| "hosts up" was too high with several grid processes | The launcher took the largest count of silent hosts | They name the hosts | `test_the_terminal_counts_a_frozen_host_as_down` |

A limit that was given by hand is recorded again after a leap. That had been mended already, and `test_so_it_is_for_a_limit_that_was_given_by_hand` now shows it.

**Left.** If the host that was given up returns with the newer disk, its pause stands again and the record says that it has ended.
A change whose client leaves no log is still not judged. Hosts would have to keep their answers for the recorder to fetch, and that was not tried.
