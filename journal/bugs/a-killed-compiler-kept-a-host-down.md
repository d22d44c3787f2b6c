# A killed compiling worker kept a host down

Found by the outside check of 0a5b6a60 (`lasting/killed-compiler-keeps-host-down`). The command line turned every `CutShort` into 3, which tells a supervisor that a later start has taken over.
A host, a grid process or an agent now exits with 1, as after any other crash.

Test: `tests/cluster/test_changeover.py::test_a_host_whose_start_is_cut_short_asks_to_be_started_again`.
