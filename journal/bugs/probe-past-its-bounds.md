# The probe passed a cut, and a battery's ceiling

**How it showed.** `WMax` was raised during a probe, and its limits were then twice the cut. A full battery whose rates were found enabled at 100%
was told to charge.

**Cause.** The probe read the nameplate only once. And it offers a negative power, to see whether one is taken, trusting that the control is off.

**Fix.** It reads the nameplate at each poll, and disables the control before the offer.

**Test.** `tests/agent/test_odd_settings.py`: the two that begin with `test_the_probe`.
