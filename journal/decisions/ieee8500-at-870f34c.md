# The 8500-node feeder under `schedule`, with its own regulators, at 870f34c

These figures are for the IEEE 8500-node feeder with `--solar 2400 --batteries 600` (solar equal to the load) and the
rule `schedule`, on one core of a shared AMD EPYC machine that was busy with other work.

**Safety and fallback hold. Voltage holds in the cloud but not after the noon step, and fairness does not hold.**

| `fairvolt simulate` | voltage | longest spell | customer-seconds out of band | fair group-seconds | tap and capacitor operations |
|---|---|---|---|---|---|
| cloud, seeds 1 to 3 | kept | 3.5 to 4.5 s | 336 to 473 | 68 to 74% | 83 to 86 |
| noon | broken | 17.5 s | 9,480 | 5% | 95 |
| an hour | kept | 7.0 s | 3,086 | 65% | 264 |
| an hour, `--control none` | broken | 2,387 s | 1,149,370 | | 130 |
| cloud, `--zones section` | kept | 2.0 s | 199 | 96%, promise kept | 65 |
| an hour, `--zones section` | broken | 131 s | 389,163 | 56% | 147 |

The hour is the cloud's scenario with `duration_s = 3600` and the sun back at 1,200 s over 120 s. `fairvolt run` keeps real
time on the cloud and the noon step, with the same voltage verdicts, and `fairvolt replay` confirms both within 0.00001 pu.

Three things make this feeder hard:

- **Regulators undo the inverters.** They hold 1.033 to 1.063 pu, and a service drop adds up to 0.02. When a zone absorbs, they tap up,
  and it must absorb more. In steady full sun the two never quite rest: they make 12 to 22 tap changes every five
  minutes, about half of them reversals, where the regulators alone make none.
- **Capacitors switch on kvar.** After 100 s of absorption at noon they close, three on a phase at once, and the voltage leaps past 1.12 pu.
- **Phases push on each other.** A phase's vars move its own median device by 0.17 to 0.27 pu and the next phase's by -0.05 to -0.09, so
  each zone's own effect outweighs the others' by about two to one. A controller's `swing` is the larger of its zone's
  effect alone and that of all zones together. News takes 13 to 18 s to cross a phase.

## Against InvControl

Each cell is InvControl / fairvolt, from `benchmarks/invcontrol.py`.

| | cloud | cloud with `load = 1.3` | noon |
|---|---|---|---|
| wall seconds for a simulated second | 1.45 / 0.18 | 1.62 / 0.18 | 2.60 / 0.25 |
| customer-seconds out of band | 221 / 451 | 5,318 / 307 | 185,175 / 10,272 |
| of them, after the first 10 s | 45 / 111 | 5,298 / 274 | 184,174 / 8,800 |
| lowest customer, pu | 0.970 / 0.948 | 0.927 / 0.944 | 0.997 / 0.907 |
| highest customer, pu | 1.058 / 1.066 | 1.055 / 1.058 | 1.101 / 1.138 |
| inverters within 2 points of their phase's median vars | 43% / 87% | 66% / 64% | 15% / 76% |
| kvarh | 32 / 78 | 19 / 46 | 118 / 176 |
| solar kWh curtailed | 0 / 0 | 0 / 0 | 14 / 89 |
| tap and capacitor operations | 56 / 83 | 70 / 72 | 61 / 94 |

fairvolt is 8 to 10 times as fast. Where InvControl leaves the band for long, fairvolt has a seventeenth of its customer-seconds
outside it, for 1.5 to 2.5 times the vars. In the plain cloud the regulators follow the weather, and InvControl does better.
