# Live wires: switching and outages in the world and the audit

## Problem

The wires never changed. In a trial that moved the end of one feeder onto the next, the wrong devices did the work, and the audit, which trusted the tables' zones, passed the evenings.
The world and the audit had to follow switches before any controller could be judged on it.

## Decisions

The alternatives below were weighed against the code and not built, so they have no numbers.

| question | chosen | instead of | why |
|---|---|---|---|
| where a switch's state lives | It follows from the scenario and the tick. | a column of the record, beside the taps | No format changes, a restarted grid process cannot have an old state, and the audit still checks the wires: a record of other wires gets "voltage disagrees". The cost is that a run that has begun takes no switching. |
| what the state gives | A whole scenario with other parents, ohms and zones, in the same rows. | a mask inside the solver | Territory, allowance, mesh, least ratio and commissioning all take a scenario, and need no change. |
| the zone of the feeding bus | The nearest device on that bus's own feeder. | the nearest device of all | A feeder with no devices would lend the zone of its neighbor at the substation, or none at all. |
| a box that loses power | A `crash`, worked out from the events. | a new kind of fault | Hosts' shares, the roster and the check of epochs already know crashes. |
| a battery off the grid | Its measurement says so, and its controller goes on as a retired one does. | no measurement | It is neutral at once, not after an expiry. It still relays, holds copies and takes requests, under any rule. |
| a battery's power to its home | In its counters, and not in `p_kw`. | in both | `p_kw` is what flows into the grid. Else a restarted controller would have to ramp from the home's load, and so command it. |
| trips after a restart or a seam | Relays remember the end of the last outage that they saw. If the scenario has a later one, their timers are set from that. | saving at each switching | That misses an outage that passes while the process is down, and a day's scout runs in compressed time. |
| an unreported switching | It puts off when fairness is due, and nothing else. | moving the shock to the report | The shock also excuses harm and short spells, which are due anyway, and time to fair would read 0.1 s. |

## What went wrong on the way

- A roof that booted beside its tripped inverter took "no output" for a deep curtailment, and gave no first command until re-entry. In the reference outage 13.3% of all commands
  counted as late, which in `run` would have made every timed promise unproven. The inverter now says that it is disconnected, and none is late.
- Two switches on one branch counted as parallel in the quick search for dead buses. A comparison with nodal analysis on random forests found it.
- An inverter that had just re-entered was due at once. Of 105 random switchings of six devices, the central controller was "late" in 2, and in neither with the usual excuse.
  None of those runs broke safety or durability, under it or under the default rule.

## Baseline

The default rule, which keeps the tables' zones, on the five reference scenarios. `docs/switching.md` has the efforts.

| scenario | breaches, and the first of each |
|---|---|
| transfer-evening | unfair 5,700 ticks from 70.0 s; too often silent, 30%, since the new feeder's radios rest while the moved devices work |
| transfer-bright | unfair 5,391 from 70.0 s; needless curtailment 14 from 73.1 s, on the old feeder; out too often 11 from 108.4 s |
| there-and-back | unfair 85 from 122.6 s |
| back-feed | not at limit 619 from 312.2 s; unfair 417 from 678.3 s |
| outage | none; short of capacity for 339 s |

The central controller keeps every promise in the three transfers, so the audit asks nothing impossible there. After the two outages it is unfair for 91 and 17 ticks, a minute after the inverters begin to re-enter.
Re-entry is neither a shock nor a change of members by the promises, and was left so.
