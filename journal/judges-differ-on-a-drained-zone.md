# The two judges differ on a drained zone

**How it showed.** In the independent check's `drained`, seed 53, at 397d71d, the audit found one device of a group of four short of its limit for three ticks at 31.2 s. The second judge excused it.

**Cause.** Not traced. The same showed with seed 43, where a restarted device was blamed before it could have heard of the breach.

**Test.** None yet.
