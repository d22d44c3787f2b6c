# `--timeout` counted anew for every 80 devices

**Found by** the outside check of 0a5b6a60: `clients/bulk-ignores-timeout`. For 600 devices of a dead host, `--timeout 5` took 39 s.

**Cause.** Each parcel had a deadline of its own. So had installations, and each name given to `status`.

**Fix.** They share one `Patience`, which ends once no device has been settled for that long. After that a silent machine is not called again.
One deadline for the whole command would cut off a long list that is getting on. To give up a host that answers would let 80 stuck devices keep all behind them from ever being tried, so those get one attempt each. **Cost:** none.

**Test.** `test_the_timeout_counts_once_for_all_devices_of_a_host_that_hangs`.
