# A cut to 0 was called "not in force" for 2 W

**How it showed.** A roof that gave nothing, with a meter 2 W off, made `set-capacity --kva 0` exit with 4.

**Cause.** A cut counts as in force only if the reading is inside it, and commands go further inside until it is. Below 0 they cannot.

**Fix.** A reading under 1% of the kVA is that of an inverter at rest, and is inside any cut. To allow 1% past every cut was rejected: those readings can be trimmed, so the exact answer is free.

**Tests.** `tests/agent/test_meters.py` and `tests/durable/test_agent_answers.py`.
