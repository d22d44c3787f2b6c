# An enrollment was in force before its caps

**Found** by a tester: enroll-answered-before-caps. A box that stopped at the answer left a roof giving 5400 W against 1800.

**Cause.** An enrollment never waited for curve and caps, though a retirement takes them off.

**Fix.** It waits, unless the box does not drive, when the answer says "not in force".

**Cost.** The answer comes some seconds later.

**Test.** `tests/agent/test_answers.py`.
