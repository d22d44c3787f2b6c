# `validate` underrated the air beside own regulators

**Found by** our own measurements: [figures anew](figures-anew.md#airtime).

**How it showed.** It predicted 5.2% for the IEEE 123 at noon, where the load is 11.7%.

**Cause.** With no shock it assumed calm talk. But beside own regulators beacons sent 0.97 to 1.16 times their pace in such runs, against 0.84 to 0.88 in a cloud with no regulator.

**Fix.** There it assumes the talk of a shock.
Most of what is left is the share of radios that are no beacons: 0.07 to 0.12 where a dozen beacons serve a whole feeder and it is busy, against 0.02 to 0.04. One higher figure would overrate the large feeders, so it stays.

**Tests.** `radio/test_airtime_beside_taps.py`.
