# Deleting `next/` closed installations for good

A tester's lead. `handover` called the change of hosts done, and installations got "try again" through every later edition.

**Cause.** The plan's note of a coming placement was copied into each edition, and `handover` never read it.

**Fix.** `handover` names the missing folder. `prepare` drops the note, but refuses while a grid process has moved or could: it would place devices on hosts that have given them up.

Tests: the two on a "change of hosts" in `tests/cluster/test_changeover.py`.
