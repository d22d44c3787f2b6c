# A port was taken between `prepare` and a start

**How it showed.** Clusters that were prepared side by side could fail to listen, by chance.

**Cause.** A port was free when it was chosen, and so was still free for the next `prepare`.

**Fix.** The choice leaves the TCP port in TIME_WAIT for a minute. That fails the next choice's plain bind, but not a server's. Ports below 32,000 were already out of the kernel's own range.

**Test.** `test_a_port_that_was_given_out_is_kept_for_its_process` in `tests/cluster/test_addresses.py`.
