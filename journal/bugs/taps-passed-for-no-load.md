# Taps that had climbed passed for a load below nothing

**Found by** the campaign: `feeders` 9700048 with own regulators.

**How it showed.** Two unmetered customers stayed at 1.052 pu for 98 s, while their guardian reckoned 1.0485 and its zone had capacity. The same error the other way made seed 640149 spill 16 of 75 kWh.

**Cause.** A device cannot see the load, so its margin infers that from its own voltage, with the taps where commissioning found them. Once they had climbed 0.04 pu against the vars, the guardian inferred a load of about -0.8.

**Fix.** On a feeder with steppers, commissioning gives each device the high strain that the lightest load would leave it (`lightest_strain_pu`). Any more no longer moves its margin. That load is 0.3 for a margin that grows with the load and 0.15 for one that shrinks; both are judgments.

| whole runs; before, after | longest spell, s | kWh curtailed | broken |
|---|---|---|---|
| 9700048 | 97.8, 7.1 | 6.8, 7.3 | voltage and fairness; fairness |
| 640149 | 7.9, 1.8 | 16.0, 3.7 | voltage and fairness; none |
| 900140 | 3.2, 5.2 | 4.8, 3.9 | harm and fairness; fairness |
| 640072 | 8.4, 8.4 | 9.5, 7.8 | voltage, 139 times and 16; fairness |
| 150 seeds from 9700000 | 97.8, 17.9 | 16.4, 16.9 | 25, 26; voltage in 3, 2 |

**A second cause** showed on the IEEE 8500. A device minds the one bus that is worst with a fifth of its reserve spent. Its own other leg, which reads the same, often won that choice over a neighbor who is higher only in a deep spill. Such a leg is now passed over.

**Cost.** Two pinned runs that ring already now ring otherwise. 9500104 pulls customers to 0.93 pu, where it had one out too often, and 9501025 does so for 69 bus-ticks, from 32.

**Not done.** The low side, and the margins for dead neighbors, have no such bound.

**Tests.** `test_taps_that_have_climbed_hide_no_unmetered_customer` and `test_taps_that_have_climbed_inflate_no_margin_into_a_needless_spill`, in `tests/control/test_open_on_feeders.py`.
