# A device could be installed where its current has no way back

**Found** by a tester. A roof at 610.1 of the IEEE 123, a phase of an unearthed delta, was acknowledged. It read 0 pu, and its zone went to its limit for good.

**Cause.** Sizes were checked against the ohms of the radial sketch, which knows nothing of earths.

**Fix.** Installing and loading now solve the circuit's own admittances, and refuse a device to ground that alone would move its bus by over 1 pu. Records and prepared folders open as they ran. That adds one factorization to the loading of an imported feeder.

**Test.** `cluster/test_siting.py`.
