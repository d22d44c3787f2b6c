# A cut forced kW on a battery that no timer protects

**Found** by a tester: cut-forces-kw-on-polled-battery. With the box dead and a monitor polling, a `WSet` of 4199 W went on below the floor.

**Cause.** Only the zone's kW were withheld. `WSet` holds a cut by a fixed power, which was the job's.

**Fix.** That power is 0 wherever no kW may be forced. It still keeps to the ramp on its way there, which leaves those seconds exposed.

**Cost.** The job stops at the cut, and not up to 6 minutes later.

**Test.** `tests/agent/test_stray_command.py`.
