# A restarted grid process stayed behind one that had died

Found by the outside check of 0a5b6a60 (`core/grid-behind-a-dead-grid`). It got no control for as long as the other had run on without it.

A host steps on no tick before its last, and a grid process took the time only from its own devices' rows. It now takes it from all rows that hosts recall, and skips as it does behind a running one.
A lag of up to 5 s is still waited out.

Test: `tests/cluster/test_changing_faults.py::test_a_grid_process_skips_to_where_a_dead_one_has_taken_its_hosts`.
