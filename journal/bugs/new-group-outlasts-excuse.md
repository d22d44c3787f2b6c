# New group outlasts excuse

**Seen.** A crash of 0.6 s excused a zone for 10 s, and any excuse lasted a ramp from limit to limit, also for a device that never moved.

**Cause.** Whoever joined a bus's group got the 10 s meant for news to cross a merged one.

**Fix.** One that was down has its excuse; a merge adds the crossing time. The ramp's part counts only for as far as the command moves (`audit/excuse_time.py`). Shorter excuses at first let a fleet that restarts every 4 s be judged for a tick or two, which renewed its 10 s of grace. A judged tick now makes up for only one that was not.

**Test.** `test_a_blink_of_the_whole_zone_...`, and the label "a restart".
