# A cut that was not in force exited with 0

**Found** by the outside check of 0a5b6a60: read in the docs. A script could not tell it from one that held.

**Cause.** The exit status followed only the record.

**Fix.** It exits with 4. The answer also says when only commands hold a cut.

**Cost.** Scripts must expect 4 from an agent that only watches.

**Test.** `tests/agent/test_commands.py`.
