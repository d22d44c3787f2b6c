# Solving an unbalanced feeder ten times a second

The simulator needs the IEEE 8500-node feeder's voltages every tick, and the audit two or three times more, all in
about 12 ms a tick with the controllers. The answer must not depend on what was asked before, or the audit could not
reproduce the record.

This is the first solver, with SuperLU. [compiled-power-flow.md](compiled-power-flow.md) replaced its factors and its Anderson mixing.

## Getting the network
No parser and no models of lines or transformers: each element's primitive admittance matrix is read from OpenDSS.
A regulator or capacitor is a table of that matrix in each position, read by moving it there. That covered open-delta
regulators, autotransformers and stepped capacitors without a line of code for any of them. Loads are the only models written
again. Each is a table of admittance against voltage, so all eight models and their corners cost one lookup.

## The method
`python benchmarks/unbalanced_flow.py ieee8500`: 3,000 devices, the sun falls to 30% while vars rise to half. CPU time on a busy machine.

| method | worst customer error | a tick |
|---|---|---|
| linear | 2.9e-2 pu | 0.62 ms |
| 3 impedance steps from the start state | 5.5e-3 | 1.65 |
| 1 impedance step from the last tick | 7.2e-5 | 0.71 |
| 3 impedance steps from the last tick | 8.1e-6 | 1.63 |
| **kept Jacobian, predicted start, Kron reduction** | 9.4e-8 | 1.04 |
| the same without a predicted start | 7.9e-8 | 3.21 |
| the same without Kron reduction (8,531 nodes, not 4,184) | 9.4e-8 | 1.69 |

One warm impedance step is cheapest, but it is right only on a smooth path. That method is OpenDSS's own, which took 67
iterations in all to solve this feeder as shipped, so after a jump its answer depends on the past. The Jacobian method stops on a tolerance.

SuperLU's transposed substitution took 0.52 ms where the plain one took 0.99, so the transpose is what gets factored.

## The audit's jumps
The first version kept one solution and one set of factors. The audit asks in turn what happened, what would have without
control, and what each group's limits would give, up to 0.3 pu apart. A cloud cost 2,555 factorizations and 39 s in the solver.
Keeping a track for each kind of question, and Anderson mixing so that far factors still serve, made it 676 and 24 s.

These were then tried on 5,322 solutions recorded from one run:

| variant | steps | factorizations | worst error |
|---|---|---|---|
| **tolerance 5e-5, new factors after a tap** | 11,765 | 527 | 3.6e-5 |
| tolerance 1.5e-4 | 10,680 | 471 | 2.1e-4 |
| old factors kept across taps, renewed after 7 steps | 12,754 | 433 | 6.1e-5 |
| the same after 10 steps, and other renewals after 25 | 13,422 | 207 | 7.7e-5 |

A factorization costs about 14 steps, so the last saves some 15% and doubles the error. Neither was worth it.

## Wrong guesses
- That Newton steps would always do. They leap back and forth over the jump in load models 3 and 4, and fail past voltage
  collapse. A damped impedance iteration now takes over there.
- That the size of a step could be judged at the nodes. A floating delta system's common voltage is rounding noise, so it is judged across the loads.
- That OpenDSS's `BuildY` command rebuilds an edited transformer's matrix. It did not, every tap had the same table, and the
  regulators ran to their limit. The error that the import prints, 0.3 pu, showed it at once.
- That reverse-flow regulators could be left out with a note. On the IEEE 9500-node feeder five ran to +16 where OpenDSS has -6 to -1.
  The same feeder has wye batteries behind a delta winding, whose voltage to ground ranged from 0.53 to 1.40 pu; they are now wired in delta.

## Feeders not written for the purpose
The 38 master and run scripts that the PyPI package `distopf` 1.0.2 ships (IEEE 4, 13, 34, 123 and 9500 nodes, a SMART-DS
feeder) were imported with 40 devices each. 32 import, all within 0.0002 pu in every case that OpenDSS solves. OpenDSS finds no solution
for three or four of the nine cases on the 9500-node variants; in the one that was traced, its voltage-holding generator cycles. Six are refused with a message: three load a
Windows DLL, one names a file and one an element that is not there, and one ends by disabling all its loads.
