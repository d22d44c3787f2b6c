# A stuck meter that is polled

**How it showed.** A meter stuck at 1.052 pu drove its zone to -1.8, until a low bus reset that. The zone then fell to 0, left the band, and was still unfair at 30 s.

**Cause.** A reading counts as stuck once the zone should have moved it. That was measured from the ratio *asked* when it last changed, though slow inverters had hardly begun. The vars' whole effect was thus left out.

**Fix.** It is measured from a lagged copy of that ratio. The test in `test_liars.py` now asserts every promise.
