# A refused probe left a timer that the inverter had lengthened

**Found** by a tester: refused-probe-leaves-clamped-timer. 3 s became 10 s, and stayed after the release.

**Cause.** Any value but the agent's, the found one and 0 passed for another client's.

**Fix.** A setting that changes under the agent's own write is the agent's, whatever it has become. Only that start knows it.

**Test.** `tests/agent/test_as_found.py`.
