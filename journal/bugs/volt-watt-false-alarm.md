# A volt-watt InvControl made OpenDSS disagree

**How it showed.** An error of 0.011 pu on a right import.

**Cause.** A PVSystem keeps the last kW limit that an InvControl gave it.

**Fix.** On a feeder with an InvControl, the check makes each inverter anew from its properties. Disabling the control failed, and so did a copy made
with `like=`, which gives 0 kW.

**Test.** `test_a_limit_that_an_invcontrol_set_raises_no_false_alarm` in `tests/opendss/test_as_written.py`.
