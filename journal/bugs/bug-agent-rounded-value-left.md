# A release left a value that a scale factor had rounded

**Found** by `make pilot`: one inverter in `cloud-faults` and two in `noon-faults` were not put back. All three change their scale factors.

**Cause.** The agent's last limit of 60.46% became 60.5 in coarse steps, and stayed so in fine ones. It then differed from what the agent had left by four steps, and passed for an installer's.

**Fix.** What an agent has left follows each rounding that it sees.

**Test.** `tests/agent/test_as_found.py`.
