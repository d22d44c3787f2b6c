# Export limits

**Problem.** A utility sends each zone a limit every 5 minutes, for ever, and wants it in force in 15 s. Orders were built for a few a month: each changed settings, a mark in the inverter and a box's record, and stayed on every disk for a week.

## Where the cap lives

| option | verdict |
|---|---|
| The controller curtails the sun less the limit, through `cmd_kw` | Not built. A sun that rises between polls passes the limit, and 24 files of the audit would have had to tell a limit from a spill |
| `WMax`, as for a cut | Not built. It is in flash, and cuts the vars |
| **The inverter holds it while commands renew it, as `WMaxLimPct` does** | Taken. Controller and audit see only the sun that is left, so neither the rule nor any promise changed |

The inverter ramps it, since a measurement has no room to echo it and a new start could not know where to ramp from. The price: the limit of a dead box lapses after 2 s.

## How old ones are forgotten

| option | verdict |
|---|---|
| Sweeps, as for other orders | 2,016 limits on each disk, and a sweep needs a key that may do anything |
| One fact for each zone, with a rising version | It cannot hold a later start beside a running limit, and of two writers one loses an acknowledged order |
| Each box forgets by its own clock | A box with a wrong clock would forget too much, or hand lapsed limits round for ever |
| **A limit voids those that it outlasts, or that lapsed before its date** | Taken. It rests on signed bytes alone. A day of limits leaves 2 or 3, and 6 if each is given 15 minutes ahead |

A date far in the future would void all later limits. So a giver dates its limit after all that it sees, and refuses if its clock is a minute ahead of the zone's.

The latest start wins, and not the lowest share as with bands: a utility that raises its limit expects that at once, and often lets limits overlap.

Limits are in no mark. On a box, a mark is a write to its neighbors' disks, and a timed order also starts a poll of their clocks: 300 of each in a zone every 5 minutes. A limit uses the clocks of the last poll.

A record kept every order as an event for good, and each audit read them all. Limits have their own file, from which a record that rolls drops those that its detail no longer needs.

## Real inverters

A cut may use a Modbus limit up to what the roof gives by itself, which lifts an export limit only if the home's load falls. A utility's limit stands for hours, and loads do fall. So without `no_export_limit` only 0 is written, and the answer names the roof.

Under a pause the limit holds, since a crew does not expect a pause to raise the output. The var control is switched off then, so the inverter's own curve acts. Where reads renew timers it stays on: a later start knows an earlier one's command only by its vars.

## Measured

`noon:300` in full sun, with limits of 40%, 80%, none, 0 and none. Seeds 1 to 6 on `wisun150`.

| | ideal meters | real meters |
|---|---|---|
| until every roof is within 2%, from full sun to 40% and to 0 | 2.4 s, 4.0 s | 9.7 s, 11.8 s |
| out of band when 0 lapses in full sun | 1.1 to 1.3 s | 0 s |
| runs with a breach | 2 of 6 | 0 of 6 |

Both breaches are `unfair`, by 0.04, while batteries recharge with no sun. A cloud of the same shape gives that in 1 of 6 with no limit, so it is the rule's.
A slower return from a limit was planned for the voltage's sake, and these figures made it needless.

**A slip.** `Grid.grow` copied the limits' delay line without widening it, and every installation then killed the grid process at its next save. No test of limits installed anything.

## In the campaign's cases

Seeds 9000 to 9024 of four families, 96 cases, each with two random limits to every zone. None broke `limit not kept` or raised an error.
13 had a breach, and 9 of those have one without the limits too. The other 4 are `unfair`, and one is also `late`. They were not traced; three have a sparse mesh and the fourth a killed regulator.

## By radio alone

With `--via` on `wisun150`, until the last of 237 roofs begins to move. A limit takes three letters, with its spare part, and the channel's cycle of 1.02 s sets the pace. Seeds 1 to 6.

| how many radios in range push it at once, after 0.5 s and after 2 s | seconds | worst second's load |
|---|---|---|
| 8, 8, 8, as for a pause | 9.8 to 13.0 | 2.3 to 3.6 |
| 8, 3, 2, as for a switch | 8.9 to 11.9 | 2.3 to 3.6 |
| 16 at once, and 4 after 2 s | 7.7 to 11.9 | 2.4 to 3.2 |
| 4, 2, 2, the second after 1 s | 9.7 to 14.9 | 1.9 to 2.9 |
| 2, 2, 1, likewise | 10.7 to 14.3 | 1.7 to 2.1 |

None makes the 15 s with real meters, which need 9 s more, so nothing was changed. A pause of one letter takes 5.4 to 9.3 s. A limit that is given ahead, or to the hosts directly, does not depend on this.

## A stream with no end

`benchmarks/limit_stream.py`: 864 limits, three days' worth, to each of 3 zones on 3 hosts, on two busy cores.

| limits so far | 216 | 432 | 648 | 864 |
|---|---|---|---|---|
| a host's disk, kB | 3,714 | 4,179 | 4,179 | 4,179 |
| its memory, MB | 77.4 | 81.0 | 84.0 | 86.3 |
| its start, s | 2.1 | 6.6 | 5.9 | 2.2 |

The disk is SQLite's log at its usual size, beside a database of 16 kB. The memory had not stopped growing. In virtual time, all that kept old limits were caches and queues of fixed lengths, the longest of 32,768 entries. A later run filled it, with 50 zones: after 500, 1,000, 1,500 and 2,000 limits to each, a host had 133.5, 140.1, 140.5 and 141.4 MB, and 4,220 kB on disk each time.

## On real hosts

`benchmarks/limit_latency.py` with `noon:3000`, real meters and `wisun150`, on two cores: one run, with limits of 40%, 70% and 10% to all 9 zones.
Each was acknowledged within 2.0 s of the command's start. The last roof began to move after 2.8 to 3.1 s, and was within 2% after 11.0, 8.8 and 11.2 s. So the hardware takes 8 of the 15 s.
