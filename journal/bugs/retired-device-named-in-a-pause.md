# A pause warned of retired devices' curves

On hosts, every `pause` of a zone with a retired device waited 6 s, and then told the line crew that this device might still hold a standby curve.
Only members' curves are rewritten, so the simulated inverter kept its own, but it is off the grid and follows none.
A device now counts as having none if its record says retired and its inverter shows that it is disconnected. The test is `test_a_pause_warns_of_no_curve_on_a_retired_device`.
