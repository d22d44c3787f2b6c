# A curve with a step was flattened

**Found by** outside testing: `curve-with-a-step-is-flattened`.

**How it showed.** An inverter gave 74.6 kW where OpenDSS gave 50.8.

**Cause.** Two points at one voltage became one.

**Fix.** The curve is read on both sides of such a voltage, 0.0001 pu apart.

**Test.** `tests/opendss/test_years.py`, a curve keeps its step.
