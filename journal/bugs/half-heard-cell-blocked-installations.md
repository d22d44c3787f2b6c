# A cell that could be heard, but heard nothing, blocked another's installations

**Found** by outside testing: `cells/half-heard-cell-blocks-installations`.

**How it showed.** With one direction of the link between two grid processes down, `enroll` in the sound cell exited with 3 for as long as that lasted.

**Cause.** Another cell was passed over only if nothing came from it. Otherwise it counted as slow, without bound.

**Fix.** After three questions in a row that it has let run out, a cell counts as dark, and the device gets its own cell's tag. It is still asked and waited for each time, so its first answer counts again. Such an installation takes 1.5 s longer.

**Test.** `tests/cluster/test_names.py`.
