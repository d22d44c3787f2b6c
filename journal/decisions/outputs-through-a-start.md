# A grid process's start still dropped outputs, and a handover waited 5 s

Found by the outside check of 0a5b6a60 (P8), where each start set all inverters to neutral. [Commands in force](grid-restarts.md#commands-in-force) were kept since, but a review found three starts that still dropped them.

| start | cause | now |
|---|---|---|
| Hosts knew a later version of a device | It began at rest | If it is outside the new rating, its output shrinks by the share that its rating did. A raise changes nothing |
| A kill fell between the record's write and the data's | All began at rest, since the record had later commands | They go on from the data, and one more second is left out of the record, so that it shows no false jump |
| One of several grid processes skipped to the others' beat | Any skip of over a second passed for an old disk, which takes the standby curves off | Only ticks that hosts or the record have seen of its own devices show an old disk. A long skip ends the commands, and curves take the vars on |

Shrinking at any tick was tried first. `change_drill.py --kills 4` then found an inverter off its standby curve, and a deep cut would have shown as a command past its ramp.
So a curve's vars are left to the curve, and a command shrinks only if the start then skips the time in which it did so. Otherwise that one device begins at rest.

On a lost or old disk all still begin at rest: the outputs went with that disk.
The 5 s for which a handover waited after a start only kept two spells apart, and are gone.

Tests: `tests/cluster/test_kept_outputs.py` and `test_grid_restart.py`.
