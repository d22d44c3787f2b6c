# A battery's job stayed off after its zone had moved it

**Found** by a tester: reserve-leaves-job-held-at-zero. A battery on `WSet` carried its home below an ordered reserve. Its zone had it absorb, and it then gave 0 of 3000 W, also in a pause or a sag.

**Cause.** A command ended only once it had ramped back to the job. It may not discharge below a floor, so it never got there.

**Fix.** A command that a bound keeps from its job ends, unless the zone wants it on that side, or it holds a cut.

**Cost.** From that bound the job returns at the inverter's own pace, as after a lapse. To ramp on would force a discharge below the floor.

**Test.** `tests/agent/test_held_jobs.py`.
