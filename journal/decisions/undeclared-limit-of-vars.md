# An undeclared limit of vars that lifts within seconds

An inverter gives 0.3 of its vars for 0.6. It is either weak or limited, and [only asking for more tells which](../bugs/meter-offset-teaches-a-gain.md). If a limit lifts during that trial, it gives too many.

Two mends were built in `Gain`. The limit lifted at each of 20 moments, a second apart, as the wanted share fell to 0.4. A weak inverter had a gain of 0.5 and was to give 0.45.

| way | most given: exact meter | an agent's meter | the weak one ends at: exact meter | an agent's meter |
|---|---|---|---|---|
| as it is | 0.65 | 0.68 | 0.45 | 0.36 |
| the first trial asks for only twice the meter's slack more | 0.42 | 0.63 | 0.45 | 0.34 |
| never ask for more | 0.40 | 0.40 | 0.23 | 0.23 |

The second passes the expected failure as it then stood, which had an exact meter. But real inverters are driven by agents, whose slack is a ninth of their vars, and there the same 5 moments of 20 still overshoot.
A trial that a meter can see is an overshoot if the limit lifts just then. The third trades seconds of too many vars, within the rating, for lasting unfairness.

Neither was kept. `tests/control/test_gain.py` now pins the fault with an agent's meter too.
