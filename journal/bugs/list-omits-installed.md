# `status --all` left out an installed device, and exited with 0

**How it showed.** A test of the agents restarted a host on an empty disk while the grid process was frozen.

**Cause.** A host lists the names that it knows, and learns of installations from its grid process.

**Fix.** The command says that the list may be short, and exits with 3, while a device has no current measurement. A 503 from the host would hide which hosts its grid process waits for.

**Test.** `test_a_list_that_may_lack_installed_devices_says_so`, in `tests/cluster/test_grid_mishaps.py`.
