# A test of two grid processes needed an idle machine

**How it showed.** On two cores beside other tests, `test_separate_folders_and_two_grid_processes_make_one_record` found `check` exiting with 2: 28% of the commands were late.

**Cause.** The test was wrong. It required 3,500 devices to keep real time, whatever else ran. Each host took 13% of a core, and the audit rightly called the promises about time unproven.

**Fix.** The run is the same, and so is the verdict that it needs if it kept real time. If not, safety and durability must hold, and the grid processes' own counts must show the delay.
Slow code still fails, by its processor time, which other programs do not use up.

**Test.** That one, in `tests/cluster/test_by_hand.py`.
