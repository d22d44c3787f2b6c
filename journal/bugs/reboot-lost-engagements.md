# A power cut disengaged a whole street

**How it showed.** Five inverters booted with their factory's registers. Every box stored that it was disengaged, and acknowledged cuts lapsed.

**Cause.** A timer or mode that differed from the probe's ended the engagement, so that no write could wear out the flash.

**Fix.** Lost settings are set again before any command. In that same power cut, the boxes' first commands came 3.1 to 7.1 s after their start.
Each loss in a row doubles the wait, from 1 s to an hour. A refused write does not count, since it stores nothing.
One timer with a value that is neither 0 nor as the probe found it is somebody's choice, and still disengages the box.

**The trap.** A release by a replacement leaves the same registers as a reboot. So a box sets them only under a lease that it took after it saw the loss, since each lease makes it ask its neighbors.
A change of the record would fence it too, but one for each try would use up the record's memory of request ids while an inverter refuses writes.

**Tests.** `tests/agent/test_lost_settings.py`.
