# A busy device spent its radio on copies that it did not need

**Showed.** Schedule 33221, with 12 clients for one device and 40% loss, settled 3 s past its limit. Nothing was lost.

**Cause.** A neighbor that could not complete a summary was sent the whole record after 0.8 s, even if its host had it already as a backup host,
which counts 0.2 s later. That broadcast held up the next change for some 3 s.

**Fix.** A change sends no whole record by radio to such a host. The next check does. The device's last commit now comes at 64 s, not 83.

**Test.** That seed, in `tests/durable/test_faults.py`.

**Wrong guess.** That counting the copies again after a new epoch was to blame. It is needless, and is gone, but the seed still failed.
