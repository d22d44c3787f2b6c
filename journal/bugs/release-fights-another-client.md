# A release fought another client for ever

**How it showed.** Another client commanded vars and kept the agent's revert timer. `release` disabled them at each poll, and never finished.

**Cause.** Any vars under an agent's timer were taken for a twin's.

**Fix.** An agent commands all of its controls. So vars alone are left to lapse where the probe saw the timers fire, and are another client's if
they stay. All controls together are disabled, and their timers are made 1 s longer: a twin may miss a disable that lands between
its look and its write, but it checks the timer at each look, and stops. Once its last write must have landed they are disabled again, and who
enables them after that is no agent. A first fix did this only if they were back within a poll, and a slow twin's enable then met a timer of 0.

**Test.** `tests/agent/test_handing_back.py`: those that use `release_beside`, and `test_a_release_stops_a_twin_that_never_sees_its_command_end`.

**Other ways, and what is left.** Giving up after a few disables would put a timer of 0 under a twin that had missed them all. Never disabling would
leave a dead start's command on where the timers have stuck, as they may after new firmware. So a client that commands every control under an agent's
timers is still switched off twice; that is an expected failure.
