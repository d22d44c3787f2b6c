# Confirmed in `run`

**Problem.** Most figures for real feeders and for dying hosts come from `simulate`. Real processes add late commands, real restarts and an order of events that no seed fixes.

**Method.** One `fairvolt run` of each case at commit 39095b7, with the scenario's own seed, on 2 to 8 AMD EPYC cores of its own. None was repeated.
All 39 kept real time, so no verdict is unproven. `broken` is 30 minutes of broken cloud.

## Regulators as members

A regulator's controller is lost from 29 s, just before the step, for 70 s. It is the one that stepped most in a simulated `noon`: `vreg2_a` on the 8500 and `regxfmr_b4868` on J1.

| run | promises broken | longest spell, s | kWh curtailed |
|---|---|---|---|
| IEEE 34, `cloud` | none | 0 | 0.0 of 48 |
| IEEE 34, `noon` | none; voltage excused | 130 (2.2) | 5.4 of 43 |
| IEEE 34, `broken` | none; voltage excused | 1,800 (2.6) | 50.9 of 569 |
| IEEE 123, `cloud` | none | 0 | 0.0 of 96 |
| IEEE 123, `noon` | none | 0 | 0.0 of 87 |
| IEEE 123, `broken` | none | 0 | 0.0 of 1,028 |
| IEEE 8500, `cloud` | none | 0 | 0.0 of 368 |
| IEEE 8500, `noon` | none | 3.6 | 0.0 of 334 |
| IEEE 8500, `broken` | none | 0 | 0.0 of 3,891 |
| J1, `cloud` | none | 0 | 0.0 of 210 |
| J1, `noon` | none | 0.6 | 0.0 of 191 |
| J1, `broken` | none | 0 | 0.0 of 2,044 |
| IEEE 8500, evening load in seven steps, real meters | none | 2.9 | 0.0 of 0 |
| IEEE 8500, a cloud in 40 s, real meters | none | 0 | 0.0 of 192 |
| IEEE 8500, `noon`, a regulator's controller killed | none | 3.6 | 0.0 of 334 |
| IEEE 8500, `noon`, a regulator's controller frozen | none | 3.6 | 0.0 of 334 |
| IEEE 8500, `noon`, a regulator's controller cut off | none | 3.6 | 0.0 of 334 |
| J1, `noon`, a regulator's controller killed | none | 0.6 | 0.0 of 191 |
| J1, `noon`, a regulator's controller frozen | none | 0.6 | 0.0 of 191 |
| J1, `noon`, a regulator's controller cut off | none | 0.6 | 0.0 of 191 |

Fairness was not exercised in five of these: the IEEE 123's three, J1's `broken`, and the cloud with real meters.
The IEEE 34's excuse, in both modes, is "held upstream": its source is set to 1.05 pu. The longest spell where capacity suffices is in brackets.

## Regulators with their own settings

| run | promises broken | longest spell, s | kWh curtailed |
|---|---|---|---|
| IEEE 34, `cloud` | none | 0 | 0.0 of 48 |
| IEEE 34, `noon` | none; voltage excused | 130 (6.9) | 5.0 of 43 |
| IEEE 34, `broken` | none; voltage excused | 1,800 (2.9) | 30.0 of 569 |
| IEEE 123, `cloud` | none | 0 | 0.0 of 96 |
| IEEE 123, `noon` | none | 0 | 0.0 of 87 |
| IEEE 123, `broken` | none | 0 | 0.1 of 1,028 |
| IEEE 8500, `cloud` | **fairness** | 1.7 | 0.0 of 368 |
| IEEE 8500, `noon` | **voltage**, **fairness** | 29.3 | 24.2 of 334 |
| IEEE 8500, `broken` | **voltage**, **fairness** | 1,031.2 | 119.4 of 3,891 |
| J1, `cloud` | none | 0.5 | 0.0 of 210 |
| J1, `noon` | none | 2.9 | 0.0 of 191 |
| J1, `broken` | **fairness** | 1.8 | 0.0 of 2,044 |

## Hosts killed for 40 s

On Harrowmere's reference folders. The hosts and the moment are those of seed 1 in `benchmarks/control_deaths.py`: 29.3 s in `noon` and 148.6 s in `cloud`.

| run | promises broken | longest spell, s | kWh curtailed |
|---|---|---|---|
| `noon`, 1 of 3 | none | 7.9 | 1.8 of 1,993 |
| `noon`, 1 of 4 | none | 1.3 | 0.3 of 1,993 |
| `noon`, 10 of 100 | none | 1.5 | 0.2 of 1,993 |
| `cloud`, 1 of 3 | none | 0 | 0.0 of 2,197 |
| `cloud`, 1 of 4 | none | 0 | 0.0 of 2,197 |
| `cloud`, 10 of 100 | none | 0 | 0.0 of 2,197 |
| `noon`, 1 of 4, from 26 s | none | 1.3 | 0.4 of 1,993 |

Deaths together with a partition are harder: the drill on 100 machines [broke the voltage promise](real-time.md#a-zone-that-lost-half-its-controllers).
