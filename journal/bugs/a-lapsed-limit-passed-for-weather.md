# A limit that lapsed with its controller passed for the weather

**Found** by outside testing, among the audit's allowances. When controllers died under a limit, their roofs rose, and the audit saw a shock. It saw another when they came back. Each excused harm for 10 s, and unfairness and short spells for 30 s.

**Cause.** The voltage without control takes each roof's limit from the record.

**Fix.** `audit/physics/lapses.py` keeps the depth that a roof had when its commands stopped, for as long as its orders still ask for that. What the difference adds to the voltage is taken off before shocks are looked for. Only shocks use it: see [the decision](../decisions/allowances-for-wires-and-lapsed-limits.md).

**Test.** `tests/audit/test_lapsed_limits.py`.
