# The IEEE 8500's noon beside own regulators (open)

**Found by** the outside check of 0a5b6a60: with real meters it was out for 25 s in its cloud and 63 s at noon, where it also did harm.

Since its inverters keep their vars, the cloud keeps voltage and no harm (6.7 s), and noon no harm. At noon a few customers are still out too often: about every 20 s, taps and capacitors answer the vars, and each round costs some seconds.

**Tried,** in `act/local_control.py`, on two imports (seeds 9611 and 9612) with real meters on `fsk150`. Strains are in thousandths of a pu.

| vars from, to; spill from | noon: longest spell, s | breaches of voltage | kWh curtailed, of 334 | the first one's cloud |
|---|---|---|---|---|
| **32, 44; 48.5, as it is** | 9.4, 16.5 | 127, 212 | 34, 33 | voltage kept |
| 39, 46; 48.5 | 6.5, 6.7 | 139, 103 | 32, 30 | kept |
| 28, 40; 48.5 | 9.7, 12.7 | 48, 118 | 34, 30 | kept |
| 38, 41; 44 | 9.1, 6.1 | 80, 10 | 50, 46 | broken |
| 35, 43; 45 | 9.2, 7.8 | 89, 4 | 44, 41 | broken |
| 32, 44; 45 | 9.4, 6.8 | 98, 3 | 42, 41 | kept |
| 36, 45; 48.5, spilling up to 2.5 times as fast | 7.8, 16.8 | 112, 157 | 50, 45 | kept |
| 36, 45; 46.5, letting go at a quarter of the pace | 9.1, 14.9 | 59, 97 | 40, 39 | broken |
| as it is, letting go five times as fast | 6.6, 10.3 | 546, 606, and harm | 28, 28 | kept |

None keeps the promise. The best, a spill from 45, breaks as many of 100 generated feeders (17, from seed 8610000), and does harm in 3 for 2. So nothing was changed.

**Test.** `test_with_real_meters_the_ieee_8500_stays_in_band_through_a_light_noon` in `tests/control/test_imported_feeders.py`, an expected failure.
