# An inverter that had stopped for 12 s was asked for no vars for 10 minutes

**How it showed.** A test of the agents stopped a battery for 20 s, with a standby draw of 15 W on its meter. Once it was back it gave no vars, and showed `disobeyed`. So did a roof that its own spill held at 0.03 kW, where IEEE 1547 asks for no vars.

**Cause.** An inverter counted as tripped only if it read exactly 0 kW and 0 kvar, as a simulated one does.

**Fix.** On an agent, one that reads under 5% of its kVA in both may have stopped, whatever kW it is asked for. Simulated meters are exact, so their runs are unchanged.

**Cost.** An idle battery that cannot give vars is still asked for them. The agent's own check reports that in `problem`.

**Left.** An inverter that does count as disobeying shows that in `why`, and not as a `problem`.

**Test.** `tests/control/test_obedience.py`.
