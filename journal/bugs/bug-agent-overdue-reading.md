# A silent inverter's zone was shown as ok

**Found** by a tester: silent-inverter-shown-ok. With `revert_s` at 120, `status --summary` said "ok" 45 s after the inverters had stopped answering, with the street at 1.09 pu.

**Cause.** The controller keeps a reading for `revert_s`. A device's status hid an overdue one, and its zone's figures did not.

**Fix.** Both use one test of its age.

**Test.** `tests/agent/test_answers.py`.
