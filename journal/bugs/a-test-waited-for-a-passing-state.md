# A test of agents waited for a passing state

**Found** by outside testing: `test_agents_watch_are_engaged_…` failed in 1 of 4 rounds of the tests of real processes. It then failed in 1 of 20 runs here, and the new report of a failed wait named the cause.

**Cause.** The test restarted a box on a street at 1.055 pu, and waited for a status with no problem. That box may not curtail, and rightly says so once its vars are spent.
So the test passed only if it looked in the 0.6 s between the box's first reading and that warning. The retired neighbor, which was suspected, had no part in it.

**Fix.** The box still restarts on the high street, and must come back engaged and give its vars. The street is then calmed, and the box must show no problem, which is a lasting state. A second test had the same wait.

**Test.** `tests/agent/test_commands.py`.
