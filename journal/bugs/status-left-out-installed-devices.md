# `status --all` left out devices that had just been installed

**Found by** the outside check of 0a5b6a60: `core/status-all-omits-installed`. It exited with 0 without any of 20 acknowledged installations.

**Cause.** It asked the grid processes only if a host was silent, but a host takes a second or two to take a device in.

**Fix.** It always asks them, and waits until `--timeout` for each host to list all of its own. Any that is missing is named, with exit 3. **Cost:** one call to each grid process.

**Test.** `test_a_device_that_its_host_has_yet_to_take_in_is_listed`.
