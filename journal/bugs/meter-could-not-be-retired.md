# A meter on a line or transformer could not be retired

**Found** by outside testing: `verdicts/meter-cannot-be-retired`.

**How it showed.** Each try was answered with "the inverter's output is not yet inside the new rating".

**Cause.** The registry took the metered flow for the device's own output. The first command's ramp had made the same mistake, and had been mended alone.

**Fix.** A sensor has no output to wait for.

**Test.** `tests/control/test_relief.py`.
