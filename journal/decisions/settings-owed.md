# Settings are owed to a unit, not forgotten

**Problem.** A `release` or an `engage` under a stand-in serial number forgot what to put back, and a replacement that booted without its serial number could be given the old unit's settings.
Each [earlier fix](../bugs/identity-behind-a-gateway.md) traded one fault for the other, as the agent had to decide at once which unit it saw. Three expected failures were left.

**Decision.** It need not decide. `agent/identity.py` compares once, with four outcomes. Settings that cannot be handed back stay in the record as owed, and go back
when their unit shows and still has a timer or mode of the probe's. That begins with a change of the record, which a replaced box cannot make.
A new probe of a unit of that model that has all of an earlier probe's timers and modes keeps what the earlier one found.

| option | why it lost |
|---|---|
| more patterns of placeholders | none tells `123456789` from a true number |
| a release that waits for the unit | a swapped unit never returns |
| hand back wherever an agent's timers show | a neighbor's engaged inverter that gets this address has them too |
| one place for what is owed | a unit that was swapped for good would keep it, or a second stand-in would push the true unit out. The latest three fit a record's 700 bytes |

**Cost.** A released box may write once more. Its answer says so. The data folder has format 4, as an earlier release cannot read such a record.
A unit that hides its serial number for good, and whose box has restarted since, is handed back only by another `engage` and `release`.

**A wrong guess.** At first only a true serial number could prove new firmware. A unit whose number is always 0 then kept the agent's timers after an update.

**Left.** Two units that never show a serial number, with the same model and firmware, are one to the agent.

**Tests.** `tests/agent/test_custody.py` and `test_later_starts.py`.
