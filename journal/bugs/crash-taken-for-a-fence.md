# An agent's crash passed for a fence

**How it showed.** Reading the code, after an `engage` in an outage had killed an agent. It exited with 3, as a replaced one does, so a supervisor that is set up as for a host never restarted it.

**Cause.** A dead inverter thread raised `CutShort`, which the command line turns into 3, like any other crash.

**Fix.** If that thread or the controller's loop crashes, it logs `must_restart` and exits with 1, a host's code for that. The restart is an ordinary one: it catches up before it commands.

**Test.** The last in `tests/durable/test_agent_upgrade.py`.

**A crash at start-up still exited with 3,** and so did any crash of a host or a grid process; found by reading that fix, and by a test of the tools, which refused two running hosts memory. Only the agent's loop had been covered.
The command line now gives 1 for every crash of those three commands, also for lack of memory or an exit in native code. `agent --check` keeps 3, since its 1 is a verdict.
The test is `tests/launch/test_crash_codes.py`.
