# A kept command took batteries past their floors

**How it showed.** On four real hosts, 200 devices worked against a sag with nearly empty batteries. Then the tables were prepared again, and all processes restarted together.

| the new edition had | the audit found | cause |
|---|---|---|
| an eighth of the ramp, or a lag of 4 s | charge under the floor, in over 1,000 device-ticks | A grid process [keeps commands in force](../decisions/grid-restarts.md#commands-in-force), and these now took longer to end than their controllers had allowed for |
| `vars_only` | kW from such batteries | The same |
| a floor above the present charge | charge under the floor from the first tick | A false alarm: the audit took the tables' `soc` for the charge with which the edition began |

**Fix.** Each saved command bears a digest of its device's ramp, range, owner's choices and timing. Under another, that device begins at rest.
Resting all devices at any new edition would have brought back the spell at each. The audit takes the charge of an edition's first tick.

**Later.** With the grid process restarted first, hosts of the earlier edition broke the slower ramp and the floor. [Such devices now get no commands](../decisions/a-second-prepare-dropped-the-warning.md) meanwhile.

**Tests.** `tests/cluster/test_grid_restart.py`, `test_separate_machines.py` and `tests/endless/test_later_editions.py`.
