# The advised `poll_s` was too short for a GEN24 hybrid

**How it showed.** A test of the clients gave a hybrid that answers in 0.3 s the `poll_s` of 4 that `agent --check` advised. Its command was in force 38% of the time, and a cut was not acknowledged in 90 s. At 6 s all was well.

**Cause.** The advice counted on 13 requests a poll. Counted on the bench, that hybrid takes 13 while it commands, 14 with a frame of zeros, and 18 as it begins. The other makes take up to 15.

**Fix.** It counts on 18, and so advises 6 s there. An inverter that needs fewer is advised a slower poll than it must have.

**Test.** `tests/agent/test_advised_poll.py`.
