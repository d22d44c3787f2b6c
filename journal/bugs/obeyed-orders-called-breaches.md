# Obeyed orders were called breaches

Found by the outside check of 0a5b6a60 (records/reserve-order-called-nobody-running, opt-out-called-nobody-running, order-to-silent-called-oscillation and rule/reserve-end-called-unfair). Running controllers were called dead, oscillating or unfair.

**Cause.** A zone with no group was dead; a new band was no disturbance; a whole second had the reserve of its last tick.

**Fix.** Each stretch has its own running devices, idled devices and reserve, and a new band counts as weather.

`tests/audit/test_evidence.py` shows it.
