# A box that had just started took recorded frames

**Found by** the outside check of 0a5b6a60, in the manual (S9 of its inventory), for frames up to 30 s old. A review then found that any age would do.

**Cause.** A start forgets the stamps that it has seen, and trusted any within 30 s. And once a sender had echoed the new start, all its frames counted as proven, also those recorded before the echo.

**Fix.** An echo proves only what is stamped after it. An unproven frame must also be stamped after the hearer's start.

**Left open.** A sender whose clock is ahead can be replayed from that long before. An echo from every radio in range would end that, but a link that works one way could never be used. That was not tried.

**Cost.** In its first 30 s a box also greets strangers whose clocks are behind.

**Tests.** `test_a_frame_from_just_before_a_start_is_not_taken` and `test_an_echo_proves_no_frame_that_was_sent_before_it`.
