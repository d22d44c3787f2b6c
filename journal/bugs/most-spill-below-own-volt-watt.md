# `most_spill` made control worse than the inverter's own curve

**Found** by outside testing, `verdicts/most-spill-worse-than-no-control`: 1.106 pu and two trips, against 1.079 pu and none with no control. The audit said that no harm was done.

**Cause.** In the simulator a command ends an inverter's own volt-watt curve, and `most_spill` then capped all curtailment. A real inverter keeps that curve beside a power limit, so agents were not affected.
A second cause showed in the test. When a pause gave the inverter back to its curve, the cap began again from the whole rating, and the voltage went to 1.09 to 1.11 pu.

**Fix.** Where `most_spill` is under 1, the controller is told its inverter's own curve, follows it from its own readings, and never curtails less. `most_spill` bounds only what goes beyond that.
The simulated cap now follows the voltage under a command too, as OpenDER's does. The audit allows what the curve would curtail, and has the new breach `curtailed less than by itself`.

**Test.** `tests/control/test_own_volt_watt.py`, with two curves, quick and real meters, a limit and a pause.
