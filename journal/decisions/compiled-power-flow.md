# A power flow that is no longer the bottleneck

**Problem.** A profile of 140 s of broken cloud on the IEEE 8500-node feeder had 21 of 47 s in `voltages`: 5,342 solutions, 11,879 steps at
0.83 ms, and 581 factorizations at 8 ms. Every tap threw all factors away, and the audit was about to ask for the taps at rest as well.

## Options
| option | verdict |
|---|---|
| Keep SuperLU, and keep its factors across taps | Measured earlier ([opendss-power-flow.md](opendss-power-flow.md)): 15% saved, twice the error. A regulator's admittance is so large that 0.6% of it is no small change. |
| Keep SuperLU, with a low-rank update for each tap | Not built. It removes only the factorizations, a quarter of the solver's time, and makes every step dearer. |
| Several right-hand sides at once for the audit | Not built. Only the substitution, 55% of a step, would gain, and each case would lose its start from the one before. |
| A C extension | Not built. It needs a compiler at install, or else a second solver in Python. |
| **Numba loops, on a pattern that is worked out once** | Chosen. A wheel, and still Python to read. It costs 0.4 s to import and about 10 s to compile, once for each install. |

The pattern of the Jacobian never changes, yet SuperLU ordered and analysed it at every call, after SciPy had assembled it from three sparse products. After Kron
reduction the feeder has 4,184 nodes and only 8,697 blocks below the diagonal, fill included. With the order fixed and pivots on the 2 by 2 diagonal blocks,
assembling and factoring take 0.5 ms, and a step 0.17 ms. Not pivoting is safe here because each step starts from the true mismatch: poor factors cost steps, never accuracy.

Once factors cost three steps, not fourteen, Anderson mixing had no job left. It existed to make far factors serve. The solver now takes new ones after a tap, after a
15% change of demand, or when a step is over a tenth of the one before. A case equal to the one that a track last solved is not solved again.

## Results
`python benchmarks/flow_speed.py ieee8500 SEED`, CPU time on a busy machine, 870f34c and the new solver alternately with seeds 1 to 3. The cases were written after the solver.

| a solution, ms | 870f34c | now | worst error before, now (pu) |
|---|---|---|---|
| nothing moves | 0.79 to 0.91 | 0.10 to 0.11 | 9e-8, 3e-7 |
| drifting cloud | 2.05 to 2.24 | 0.56 to 0.61 | 1e-6, 4e-6 |
| switches move each second | 3.17 to 3.86 | 0.73 to 0.80 | 2e-5, 4e-6 |
| three what-ifs in turn | 2.39 to 2.68 | 0.62 to 0.67 | 1e-5, 8e-6 |

On 5,276 solutions recorded from a run with its audit: 2.88 ms and 2.0e-5 pu before, 0.85 ms and 0.9e-5 pu now. A looser tolerance was tried on those and refused:
1.5e-4 in place of 5e-5 saved 6% of the steps for five times the error.

## Wrong guesses
- That it would be ten times quicker. The arithmetic is; but a third of what is left is copying and comparing vectors, and the first step is seldom the last.
- That the power flow was what slowed a *day*. With a profile for each square kilometre, `np.interp` on 74 long profiles took more than the new solver: 37% of the grid's
  tick. Events are now looked at only where their lines bend, with the same values to the bit on 400 random sets of events. The grid's tick went from 3.8 to 2.1 ms.
- That twenty regulators and capacitors cost nothing. Their hundred small NumPy calls took 0.19 ms a tick; as compiled loops, 0.04 ms.

The balanced network stays in NumPy. Its solution is 6% of a run of Harrowmere.
