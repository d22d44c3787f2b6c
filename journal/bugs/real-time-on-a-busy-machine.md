# Tests of real processes needed an idle machine

**How it showed.** On two cores beside other tests, `test_separate_folders_and_two_grid_processes_make_one_record` found `check` exiting with 2: 28% of the commands were late.

**Cause.** The test was wrong. It required 3,500 devices to keep real time, whatever else ran. Each host took 13% of a core, and the audit rightly called the promises about time unproven.

**Fix.** The run is the same, and so is the verdict that it needs if it kept real time. If not, safety and durability must hold, and the grid processes' own counts must show the delay.
Slow code still fails, by its processor time, which other programs do not use up.

**Test.** That one, in `tests/cluster/test_by_hand.py`.

A test of the dashboard failed in the same way. It and three others that only need a finished run now expect the exit code that goes with its real time.

**Left.** The test of killed, wiped and frozen hosts in `tests/cluster/test_run.py` still requires real time, since it judges the promises about time too. It failed twice with five or six test workers on two cores, and never with four.
