# A reserve that no battery had heard excused them all

**Found** by a tester. Four buses were out for 260 s beside idle batteries, as a "new group".

**Cause.** A battery left its group as soon as a reserve was given to anybody in its zone.

**Fix.** It does so only once it [can have that order](bug-audit-unheard-band.md).

**Test.** `tests/audit/test_reach_of_orders.py`.
