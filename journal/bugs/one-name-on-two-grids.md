# Two grid processes gave out one name

**How it showed.** Both installed `barn`, and one of the two could never be retired.

**Cause.** Each looked for the name only in its own record folder.

**Fix.** A process holds the name back and asks the others over the wire. Asking over HTTP without holding it would have left a race, and would not follow a process that has moved.

**Test.** `test_two_grid_processes_never_give_out_one_name` in `tests/cluster/test_installations.py`.
