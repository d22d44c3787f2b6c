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

## A deep sag
On ckt7 in a cloud, radios that are no beacons put 0.07 to 0.14 on the air, against 0.045 assumed. That is near the budget of a guardian whose ward would be out of band, which is 0.15. There the whole feeder stays near the lower edge.
So each radio now counts as calling for the share of the run in which it stays near that edge. The rules below were fitted on 24 cases: ckt7, the IEEE 123, J1 and Harrowmere, with 70 to 1,200 devices, in a cloud and at noon.

| a radio calls while its voltage is | ckt7 in a cloud, 5 fleets | Harrowmere in a cloud, 2 | root mean square of the log, all 24 |
|---|---|---|---|
| never (before) | 0.48 to 0.66 | 0.94, 0.96 | 0.37 |
| within 0.012 pu of either edge, once its zone's worst is in band | 0.52 to 0.75 | 1.46, 1.44 | 0.39 |
| within 0.01 pu of the lower edge, with no control | 0.76 to 1.12 | 1.40, 1.57 | 0.26 |
| **within 0.02 pu of the lower edge, at a ratio of 0.5** | 0.76 to 1.12 | 0.96, 1.07 | 0.24 |

On nine other cases, three clouds on ckt7 went from 0.52, 0.54 and 0.69 to 1.00, 0.99 and 1.14, and the other six stayed at 0.74 to 1.12. It takes 5 ms more for 11,400 devices.

**Left.** A noon with 650 to 720 devices on the IEEE 123 or ckt7 is still underrated, at 0.64 and 0.68, and quiet feeders with own regulators are overrated, by up to 1.65. The one rule that I tried for the upper edge overrated Harrowmere's noon by 1.9.
