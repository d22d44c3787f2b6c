# A process that started before its machine had its address was never restarted

**How it showed.** A test of the tools started a host, a grid process and an agent with the interface down. Each exited with 2, which the documented unit does not restart.

**Cause.** Every failure to listen counted as bad input.

**Fix.** An address that the machine does not have gives 1, as a name server that is not up yet does. A mistyped one is therefore tried again too. The unit now waits 3 s between starts.

**Test.** `tests/cluster/test_early_boot.py`.

An `OSError` in a host or grid process that was already running gave 2 as well, which reading the code showed. It now logs `must_restart` and gives 1.
A test of the fixes killed a grid process's recorder, which ended it with 3. That gives 1 too: see the last test of `tests/cluster/test_grid_data.py`.
