# A paused box took the vars when a limit ended

**Found** by outside testing, `mesh/limit-end-takes-vars-in-a-pause`. The vars of the inverter's own curve fell to 0 for 7 s.

**Cause.** The box left the vars alone only while a limit was ordered. The write that ended the limit so had vars again, which it then ramped to 0.

**Fix.** It leaves them alone for as long as any limit of its own is in force.

**Test.** `tests/agent/test_export_limits.py`, a limit that ends under a pause.
