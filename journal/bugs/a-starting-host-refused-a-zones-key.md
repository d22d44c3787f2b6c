# A starting host refused a key for its own zone

**Found by** a tester, in 5 of 6 restarts with a client that repeats quickly. The answer was `refused`, though the first try had taken effect.

**Cause.** The API learned of its node only at the first exchange, and until then put every device in no zone.

**Fix.** It is given the node before it listens, on hosts and boxes.

**Test.** `tests/cluster/test_api_beside_the_loop.py`.
