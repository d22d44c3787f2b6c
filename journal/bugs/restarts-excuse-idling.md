# A fleet that kept restarting was excused for idling

**How it showed.** With a restart every 2 s and a customer with no meter out of band for 59 s, a fleet that did nothing was "excused". So was one that restarted every 0.9 s and saw the breach itself.

**Cause.** A device that has just started has 1 s to act, or 3 s to hear. A fix for a false breach let that leave nobody to answer, however often it came.

**Fix.** After 20 s with nobody to answer, those that see the bus or are nearest to it do.

**Test.** `test_restarts_that_leave_no_time_to_hear_do_not_excuse_idling_for_ever`.
