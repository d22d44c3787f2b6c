# Voltages on a radial network

The grid solves the wires once a tick and the audit twice more, so `simulate cloud` solves 17,744 buses 6,000 times.
Each solve is two sums over the tree: the power below each branch, then the drops from the source down to each bus.

`python benchmarks/tree_sums.py`, microseconds for a tick, least of 15, on one core of a busy AMD EPYC:

| method | one substation (4,136 buses) | the same, 50 ticks at once | Harrowmere (17,744) | ten times that |
|---|---|---|---|---|
| **prefix sums in integers, over the trunk** | 87 | 46 | 227 | 1,776 |
| prefix sums in floats | 109 | 100 | 438 | 4,314 |
| the same, kW and kvar as one complex number | 102 | 88 | 414 | 3,660 |
| a sweep, level by level | 1,380 | 93 | 2,829 | 19,245 |
| sparse triangular solves (SuperLU) | 266 | 188 | 1,027 | 15,184 |
| a sparse matrix of all paths | 239 | 119 | 853 | 18,614 |

In depth-first order a subtree is a range, so both sums are differences of running totals: a dozen NumPy calls whatever
the depth. The level sweep pays for a call at each level, and only catches up on a batch.

## Three versions

1. **Floats.** I expected the gathers to dominate. They cost 1 ns an element; `cumsum` of floats costs 5, since each
   addition waits for the one before.
2. **Complex.** Two running sums side by side take the time of one, but packing them ate much of that.
3. **Fixed point.** `cumsum` of integers costs 1.5 ns. And 76% of the buses are leaves, which need no place in the
   second sum.

Speed was the lesser reason for the third. A running total of floats carries the rounding of every feeder before it, so
a bus's last bit depended on which other substations were solved with it. One flipped bit in a reading can change a send
decision, and the run differs from there on. Integers are exact, and wrap without harm. That is what lets `simulate`
step any set of regions as one grid and still write the same bytes ([simulate-speed.md](simulate-speed.md)).

The price is a range: steps of 2^-30 kW up to 8e9 kW, and 2^-48 pu up to 32,768 pu. The result is within 1e-11 pu of the
dense formula in the tests. The inverters keep NaN and absurd commands away from it.
