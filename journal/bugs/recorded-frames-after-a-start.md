# A box that had just started took recorded frames

**Found by** the outside check of 0a5b6a60, in the manual (S9 of its inventory), for frames up to 30 s old. A review then found that any age would do.

**Cause.** A start forgets the stamps that it has seen, and trusted any within 30 s. And once a sender had echoed the new start, all its frames counted as proven, also those recorded before the echo.

**Fix.** An echo proves only what is stamped after it. An unproven frame must also be stamped 30 s after the hearer's start, since its sender's clock may be that far ahead.
At first it only had to be stamped after that start, so a sender whose clock was 10 s ahead could be replayed from 10 s before.

**Left open.** A recording of a box whose clock is over 30 s ahead counts once the hearer's clock reaches it, unless the hearer has heard that start since.
Taking no unproven frame at all would end that, but a link that works one way could never be used.

**Cost.** In its first 30 s a box greets every box that it hears, and takes its frames only after the echo. So a link that works one way carries nothing for that long.
The worst case is a whole street that starts at once. Measured once on 60 real `Broadcaster`s in virtual time, with no loss and a frame from each every 2 s, over their first 30 s:

| | bytes sent | frames refused, of 53,037 |
|---|---|---|
| before | 51,318 | 0 |
| with a greeting every 0.3 s | 87,147 | 1,901 |
| every 3 s, as on a crowded channel | 96,814 | 8,790 |

**Tests.** `test_a_frame_from_just_before_a_start_is_not_taken` and `test_an_echo_proves_no_frame_that_was_sent_before_it`.
