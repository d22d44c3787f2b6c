# A drift into the reserve, and then a crash

**How it shows.** In seed 460400 a bus is out for 11 s, and the verdict is "nobody running".

**Cause.** The sun rises slowly, and the vars run out. No sun is spilled on a forecast, so the bus leaves the band at 63 s, and its lane gives the plan some seconds, to stay fair. At 66 s the whole zone crashes for 7 s. Neither alone would miss the deadline.

**Tried and dropped.** To let a forecast spill 2.5% shortened the spell from 11.3 to 11.0 s. The audit then passed the seed, but the spell was still too long. A deeper spill on a forecast would be needless whenever the drift stops, and was not tried.

**Still open.** Test: `test_causes.py`.
