# A frozen box's write outlasted a release

**How it showed.** A box froze in mid-write and was replaced and released. Its enable then landed on a timer of 0, and the roof stayed at 0
W.

**Cause.** No process can check its leave and send in one step, and a release puts the timers back.

**Fix.** A box whose leave has run out by the end of a write looks once, half a second later. If a control is in force without an agent's
timer, and differs from what the probe found in that write alone, it puts that back. So it sends a second write only where its first would
never end.

**Test.** `tests/agent/test_handing_back.py`: `test_a_frozen_boxs_write_that_lands_after_a_release_does_not_last`.

**Other ways, and what is left.** Weighed and dropped: the timer in the same request as the enable (it may be in flash, and model 124 has read-only
points between them); leaving the timers set (an installer's later limit would lapse); a watch by the replacement (it cannot tell the write
from an installer's, has no end, and may be switched off). Not covered: a box that is killed within that half second, or a Modbus gateway
that holds the write for longer.
