# Monthly accounts lacked the minutes before a handover

Found by following [the manual](../../docs/changing.md) on real processes: of three records in `earlier-records/`, the one that a handover had ended had no `accounts/`.

**Cause.** A record that rolls adds a period to its month some time after the period has ended, and the rest when its grid process is told to stop. After a kill, the next start catches up.
A handover is no such stop, and a start on a new edition moves the record away first. So its last minutes never reached any member's account, and a breach in them was never logged.
The manual tells the operator to delete those ticks, which made the loss final. The drills missed it because they use `check`, which judges the remaining ticks by itself.

**Mend.** A record that rolled is marked as it moves. The audit's own process finishes every marked record at its next turn, and so does a grid process that stops.
Judging them before the move would be simpler, but nobody commands during a handover.

The test is `test_the_accounts_of_earlier_records_are_whole_after_a_kill_and_a_handover`: 0 of 0.263 kWh of sun before, and all of it now.
