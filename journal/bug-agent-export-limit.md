# A cut's limit lifted an export limit that had shown

**Found** by the outside check of 0a5b6a60, as U9. A roof that kept to 2 kW by itself gave 3 kW under a cut.

**Cause.** Without caps, a cut's limit stays on above the output, and may outrank the inverter's own.

**Fix.** A roof that rests 15% below its `WAval`, its settings and the room that its vars leave, under no client's limit, has shown a limit of its own. The cut's limit is no higher, until a free output is.

**Cost.** If heat or a stepwise ramp held it, or its home's load rises, it gives too little until the cut ends or its command lapses.

**Still open** where the limit has not shown, as without `WAval`, and where the home's load falls under an agent's limit. These were weighed by argument:

| way | why not |
|---|---|
| No limit unless an installer vouches | By default no roof would spill, and none without caps would keep a cut. |
| Take a rise just after the limit for a lifted one | So is every clearing cloud, and that roof would stay low for the whole cut. |
| Keep every limit below a declared export limit | The least spill would drop a roof by its home's load, past its ramp. It also mends no default. |

**Test.** `tests/agent/test_owners.py`.
