# The standby curve was not in the inverter's volts

**Found** by the outside check of 0a5b6a60: three-phase-curve-shifted. A three-phase roof absorbed 1.6 kvar at 0.999 pu.

**Cause.** A nominal over 10% from ours was taken to equal it. `VRefOfs` was ignored.

**Fix.** The nominal is read at each poll, and tried to neutral and between lines. If none fits, there is no curve. Model 126 counts from `VRef` and `VRefOfs`.

**Cost.** An inverter with an odd nominal has no standby curve.

**Test.** `tests/agent/test_stated_settings.py`.
