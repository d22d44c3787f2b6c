# A reading past a cut counted as inside it

**How it showed.** An answer said `in_force` with a reading up to 1% of the kVA past the cut, though the tolerance is rounding only.

**Fix.** `in_force` needs a reading inside the cut. So that a meter that is off can show one, commands go further inside by what the settled reading is past (`trim.py`).
At first the answer did not wait for that, and with real processes and a meter 1.2% high, four cuts of six were answered too soon, as not in force.

**No stricter rule is possible** where that cannot help, as at a cut to 0. The only command left is 0, and a meter that is 15 W off reads just as an inverter that gives 15 W.
Subtracting the reading at neutral would call both inside. To wait would block the answer for ever. So it is "recorded, but not in force", with the reading.

**Also.** An agent whose meter was off by more than a tick's ramp found no first command: that had to lie within a step of both the set-point and the reading, for ever.
Once its inverter has had three lags to follow a write, the controller is now told that a command was taken.

**Tests.** `tests/agent/test_meters.py`.
