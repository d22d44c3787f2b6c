# One device one disk

**Seen.** One device with `--hosts 3` lost its record with one disk.

**Cause.** `simulate` counted only hosts that have a device.

**Fix.** It passes on the number asked for.

**Test.** `test_hosts_that_have_no_device_keep_copies`.
