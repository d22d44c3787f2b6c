# A setting of 0 stopped an engaged agent

**Found** by a tester: zero-setting-ends-cut-and-pause. An owner set `VarMaxInj` or `WMax` to 0. A battery that was cut to 2400 W gave 5000 W, a pause left the standby curves on, and `retire` exited with 3.

**Cause.** A 0 counted as "not stated", and a bound that is no longer stated stops every write.

**Fix.** A 0 in a setting of watts, VA or vars that the inverter has stated binds the agent's commands. Percentages then count from the rating, which is no smaller.
A cap of 0 is never written to. A limit holds the cut meanwhile, since the owner may end the 0 at any value. A retirement puts the other cap back, and this one if the agent's value shows again. A probe still ends at such a 0.

To take the 0 for the nameplate was rejected: the device would count as oversized and uncut, and a retirement would forget the cap that was found.

A second tester found two faults of this fix. The 0 flattened the standby curve, which then stayed flat if the box died, so the curve now ignores it. And a retirement said nothing of a cap that the 0 may hide, so its answer now asks to leave the box on.

**Cost.** A retirement is acknowledged before such a hidden cap is back. A cut that is given while a cap is 0 lapses with its box, and its answer says so.

**With no rating beside the setting,** the agent went on writing nothing, and a battery cut to 2400 W gave 5000 W for 28 of 30 s. The guess had been that the record must keep the last value.
It need not: `VarSet` and `WSet` count from nothing, and a percentage of what the owner has set to 0 is written as 0. Such an inverter gives no vars either way while its limit of injected vars is 0, and its standby curve comes off, since that cannot be scaled. The battery now stays at 2399 W.

**Test.** `tests/agent/test_zero_settings.py`.
