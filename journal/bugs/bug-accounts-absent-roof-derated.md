# A roof lost sun before it was enrolled

**Found** by a tester. After a raise that came before its enrollment, all of its sun was booked as `derated_kwh`.

**Cause.** Any version above 0 passed for an earlier enrollment.

**Fix.** It does so only after the scenario's first enrollment of that device.

**Test.** `tests/audit/test_not_yet_enrolled.py`.
