# A plain name changed another cell's device

**Found by** a tester of an earlier round, and listed as a known issue.

**How it showed.** `barn` was installed in cell 1 while cell 0, which had a `barn` too, was down. Later cell 1 was down, and `set-capacity barn` changed the device of cell 0.

**Cause.** Only cell 1 knew that there were two.

**Fix.** The command that installs a device notes a tagged name in its folder. Commands from that folder then treat the plain name as contested, and ask for the tag while a cell is silent.

**Left open.** Another folder does not know until it has a copy of that file, or the next `prepare`. Asking for the tag of every installed device while any cell is silent would mend that. It would also make each cell's changes depend on all the others, which is what cells are there to prevent.

**Test.** `cluster/test_dark_cells.py`.
