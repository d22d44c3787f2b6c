# A record could hold up control, or end a cluster

Found by the outside check of 0a5b6a60 (upkeep/check-during-handover-ends-grid, and its leads). During a long `check`, a handover left all without commands, and after 30 s the grid process exited with 2.

| cause | now |
|---|---|
| To shelve a record took the lock that its readers share | Writers have a lock of their own. The new record gets a new list, and a reader finds its record gone before it saves or shows anything, and exits with 3 |
| Another grid process on the earlier edition meant exit 2 | Exit 1, so its supervisor tries again |
| A new record forgot `--record-gb`, and needed its whole budget free | It has the last one's budget, and makes do with the room that there is |
| A new record that could not be written ended the start | A cluster that has had a record there goes on without one, and logs `record_failed` |
| Ticks waited for a recorder that was 20 s behind | They go unrecorded. Under `fairvolt run` they still wait, since the record is all that it is for |
| A read error in the live events, half a line in a log, or lack of memory in the feed ended a process or a thread | The first is tried again, the second passed over, and the third restarts the process |

To have `handover` wait for readers was rejected: a plain restart onto a new edition would still have hung.

Tests: `tests/cluster/test_next_record.py`. Half a line and lack of memory have none.
