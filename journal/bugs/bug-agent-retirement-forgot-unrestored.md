# A retirement that put nothing back was taken for done

**Found** by a tester: retirement-forgets-unrestored. A locked inverter kept the agent's timers, with no caveat, even after a release. The tester also read that a note which timed out could land after an enrollment, and make those timers the installer's.

**Cause.** `is_put_back` was stored whatever had been refused, and was then believed whatever the inverter showed.

**Fix.** It is stored only once all is back. Until then the answer has its caveat, the driver tries again at doubling gaps, and so does a release. An inverter that shows all of an agent's timers and modes counts as not put back.

**Test.** `tests/agent/test_as_found.py`.
