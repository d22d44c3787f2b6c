# An agent showed what its inverter did not

A test of the agents found all three.

| how it showed | cause | fix |
|---|---|---|
| After `soc` in `devices.csv` went from 0.6 to 0.9, a battery at 60% was shown and driven as at 30%. | The terminal counted from the file's charge, and the registry added that to the record's. | Both use the record's. |
| After a night in which W and VAr were "not implemented", a watched roof showed 0 kW for good. A battery would show the table's charge. | A discovery at night found no such points, and no later poll failed. | A watching box seeks missing readings at each poll, for up to three more requests. `soc` is null while there is none. |
| `status` showed a reading for 4 s after the inverter had gone, at one poll a second. | The controller may use one for `revert_s`, and `status` allowed it a second more. | It says `unmeasured` once the next poll is 1 s overdue. |

**Tests.** The last three of `tests/agent/test_answers.py`, and the last of `test_later_starts.py`.
