# A release switched off an installer's limit

**How it showed.** An installer set a lasting limit of 30%. The agent stood back, but `release` disabled it.

**Cause.** Handing back took every enabled control for an agent's. So did a new start's eviction, and the probe wrote over a limit that came
meanwhile.

**Fix.** A control is an agent's if it holds this start's last values, or has an agent's timer beside another start's vars. Vars are
therefore enabled first and disabled last. One that only has an agent's timer is given that long to lapse. Whatever stays is left as it is,
but for an agent's timer.

**Test.** `tests/agent/test_handing_back.py`: the tests that use `set_limit`, and the three beside them.

**Other ways, and what is left.** The timer alone does not tell: an export limiter may keep ours, and an inverter may lose ours under our own command.
[Another client's vars](release-fights-another-client.md) are harder.
