# An acknowledged engage was undone at once

**How it showed.** The neighbors were away as a probe ended, and the box was then killed. Its next start acknowledged the repeated `engage`,
and disengaged 0.2 s later, since its settings were lost.

**Cause.** When the save of "engaged" timed out, the driver handed the inverter back. But the next start adopted that very save.

**Fix.** After a probe that has passed, the driver repeats the save until it is stored or the box is released. No command is in force meanwhile,
and it takes no readings.

**Test.** `tests/agent/test_handing_back.py`: `test_nothing_is_handed_back_while_the_engagement_may_yet_be_stored`.

**Other ways.** To store "not engaged" first can time out too, and then leaves two saves in doubt.
