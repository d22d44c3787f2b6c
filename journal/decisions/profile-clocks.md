# Reading a meter's clock

**Problem.** Five ordinary files were misread or refused. The worst were silent: a day shifted by an hour at the start of summer time, UTC taken for local time,
and two meters in one file interpolated into a sawtooth.

| question | options | chosen, and why |
|---|---|---|
| `06/21/2026` | refuse; guess by the locale; try each order on the whole column | The column decides, if only one order reads every row. |
| `01/06` then `02/06` | take the order that makes them neighbors; ask | Ask, by `date_order`. A file of each month's first day looks just the same. Neighborhood only settles where a two-digit year stands. |
| UTC in a `[day]` | warn if the sun is at night; refuse; always warn | Always warn, until `utc_offset_h` is given. An offset of 2 h does not show in the sun, and none shows in a load. A refusal would break folders that are right. |
| two values at one time | refuse; keep the last; take it for a step | Timestamps are refused. Plain seconds stay a step, since people write stairs so and stored records hold them; a step that does not follow a level stretch gets a warning. |
| a file that opens the evening before | pick the day that it covers best; refuse | Refuse with the line to write. A file of several days that starts late on the first is just as likely. |

The advice for `profile_start` was wrong because it was worked out after the profile had become seconds from `at_s`, when its own clock was gone. The check now
stands where the times are placed on the run, and a test pastes each advice back.
