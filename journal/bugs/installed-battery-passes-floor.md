# An installed battery passed its floor

**How it showed.** Beside one quick inverter among slow ones, it stopped too late.

**Cause.** Its controller got all of its neighbor's settings, lag, poll, dead time, var limits and charge target included.

**Fix.** The grid process commissions it as an absent row of the table. Only what must agree with the others is lent: the zone, the districts and the survey of the mesh. Giving the simulated inverter its neighbor's hardware would have passed the case, and kept the wrong swing and margins.

**Test.** `test_an_installed_device_is_told_its_own_hardware_and_not_its_neighbors` in `tests/cluster/test_installations.py`.
