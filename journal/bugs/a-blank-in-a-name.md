# A blank at the end of an installed name stopped the cluster

Found by the outside check of 0a5b6a60 (`upkeep/blank-in-a-name-strands-cluster`, `clients/name-with-a-space-stops-the-grid`). At the next edition the grid process died at each start.

The table's reader trims cells, and `placement.json` had the name untrimmed.

Such a name is now refused. `prepare` trims those that were installed before, and adds the id where the result is taken; records go by the id. It reads its draft's tables back before it replaces anything.
A grid process trims the names of the placement, so that a stranded cluster starts again.

Tests: `tests/cluster/test_changeover.py::test_names_that_were_installed_with_blanks_last_through_editions`, and `test_changing_faults.py` for the refusal.
