# A battery's job stayed off after its zone had moved it

**Found** by a tester: reserve-leaves-job-held-at-zero. A battery on `WSet` carried its home below an ordered reserve. Its zone had it absorb, and it then gave 0 of 3000 W, also in a pause or a sag.

**Cause.** A command ends only once it has ramped back to the job. It may not discharge below a floor, so it never gets there. For the same reason its first step stops the whole job, past the ramp.

**Tried, and undone.** A command that a bound kept from its job was ended, unless the zone wanted it on that side. That mended the case.
A second tester then showed a relay: at a steady high source, the job went from 0 to 5 kW and back every 15 to 50 s, past the ramp each time, and its bus to 1.059 pu.

**Still open.** Not tried: under an ordered reserve, a command could give up to what the job gave. Below `soc_min` that would force a discharge past the floor.

**Test.** `tests/agent/test_held_jobs.py` pins it.
