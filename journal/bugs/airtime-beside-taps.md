# `validate` underrated the air beside own regulators

**Found by** our own measurements: [figures anew](../decisions/figures-anew.md#airtime).

**How it showed.** It predicted 5.2% for the IEEE 123 at noon, where the load is 11.7%.

**Cause.** With no shock it assumed calm talk. But beside own regulators beacons sent 0.97 to 1.16 times their pace in such runs, against 0.84 to 0.88 in a cloud with no regulator.

**Fix.** There it assumes the talk of a shock.
Most of what is left is the share of radios that are no beacons: 0.07 to 0.12 where a dozen beacons serve a whole feeder and it is busy, against 0.02 to 0.04. One higher figure would overrate the large feeders, so it stays.

**Tests.** `radio/test_airtime_beside_taps.py`.

Predicted over simulated load at the worst place, on `fsk150`, one seed each. These cases also guided the change.

| | cloud, before and after | noon, before and after |
|---|---|---|
| IEEE 123, 400 devices | 0.57, 0.94 | 0.45, 0.73 |
| IEEE 34, 190 | 0.63, 1.00 | 1.14 |
| J1, 788 | 0.77, 1.19 | 1.03 |
| IEEE 8500, 3,000 | 1.25 | 0.97 |
| ckt7, 500, with no regulator | 0.56 | 1.08 |
| Harrowmere, 300 | 0.94 | 1.22 |
| Harrowmere, 1,200 | 0.96 | 1.21 |
