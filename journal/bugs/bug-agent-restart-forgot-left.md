# After a restart, a release overwrote an installer's limit

**Found** by a tester: restart-forgets-what-was-left. A limit of 60% that was not enabled yet became 100%.

**Cause.** `note_left` was never called.

**Fix.** The driver calls it at each look that shows no agent's command. A value that is set while the box is down still cannot be told from its last command.

**Test.** `tests/agent/test_as_found.py`.
