# A grid process that had lost its disk broke safety through own curves

**Found** by a developer, reading the code, and shown on a record of two lives. It has not been seen on real processes.

**Cause.** Own curves are held to the ramp. A simulator that starts with no state puts them where the voltage asks at once. The audit knew such a start only by a command that vanishes, and a paused inverter has none.

**Fix.** At a recorded start of the grid process, an inverter on its own curves with no command begins anew.

**Test.** `test_own_curves_begin_anew_in_a_grid_process_that_has_lost_its_disk` in `tests/audit/test_starts_and_lapses.py`.
