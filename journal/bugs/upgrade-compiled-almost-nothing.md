# `upgrade` compiled almost nothing

**Found by** a tester, whose hosts printed "Compiling" after `fairvolt upgrade` had called their machine ready.

**How it showed.** With an empty cache the command made 1 of 1,067 files of machine code, in 1 s. Control then came back 91 s after the start, on three busy cores.

**Cause.** Only the kernels of imported modules are compiled, and the command imported neither the host, the grid process nor the rule. Every test runs on a full cache.

**Fix.** It imports those first, and the audit too. It then took 85 s, and control came back 3 s after the start, on an imported feeder with member regulators. Nothing more was compiled.

**Test.** `cluster/test_upgrade_of_a_new_host.py::test_it_compiles_all_that_a_host_and_a_grid_process_load`.
