# An end lacked its order's times

**Problem.** A host loses its disk under a pause with `--for`, which is resumed while it is down. The mark in its inverters covers the pause's times, and the end had replaced the pause on every disk. So nothing explained the mark.
Its devices stayed neutral until a quorum answered, and one that new tables had once moved took its former zone's pauses until those ended.

| option | verdict |
|---|---|
| Leave the times out of the mark | An old disk with last week's order of that id, which has run out, would bear out the mark and end this week's pause |
| Put a check in the spare bits of the end's version | 0.3.0 reads those as a length |
| **The end carries the times** | Taken. It then needs two letters of the radio |

0.3.0 cannot read such an end, but keeps it in the order's place, so the order ends there too. Marks are as they were.

**What that broke.** A tester gave the same id again with the command of 0.3.0. That could not read the end, hosts said `saved` because the end outranks the order, and it was acknowledged and never in force. A machine now refuses an order whose end it holds, which also tells the truth to programs that post directly.

**Tests.** `test_the_end_of_a_pause_explains_its_mark` and `test_nor_if_its_new_zone_is_resumed_while_it_is_down`, which were expected failures.
