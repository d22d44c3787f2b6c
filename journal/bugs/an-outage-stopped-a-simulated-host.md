# In `simulate`, an outage took a host's store down

**Found by** a tester, and listed as a known issue with no test.

**How it showed.** An open switch left all the controllers of one of two hosts without power. A pause for the rest of the zone was never acknowledged, though real hosts acknowledge it.

**Cause.** To a controller an outage is a crash, and a simulated host counts as down once all its controllers have stopped.

**Fix.** A simulation tells its node which faults are outages. A host with a controller in one keeps its store, unless the scenario kills that host.
A field in `Fault` would have been simpler, but hosts' shares store those.

**Test.** `orders/test_dark_hosts.py`.
