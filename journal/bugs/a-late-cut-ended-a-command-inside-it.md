# A cut that a restarted grid process learned late ended a command that was inside it

**Found by** the known issues (K78).

**How it showed.** A battery gave 4 kW of its 9 through a restart of its grid process. That then learned of a derating to 0.97, and the battery fell to 0 in one tick.

**Cause.** Every inherited command shrank with its rating. Between two ticks that would show as a command which no controller gave, so the device [began at rest](../decisions/outputs-through-a-start.md).

**Fix.** A command that is inside the new rating is left alone, if its output and all that waits out a dead time are inside too. `change_drill.py --kills 4` on 120 devices then lost none of 176 changes and broke no promise, in one run.

**Left.** A command outside the new rating still ends. On lost or old data all inverters still begin at rest and without curves; nothing new was tried for that.

**Test.** `cluster/test_grid_restart.py::test_a_command_that_is_inside_such_a_cut_goes_on`.
