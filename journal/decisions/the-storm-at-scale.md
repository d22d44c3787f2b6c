# The storm at 150,000 devices

`storm` was fixed before the rule first ran on it. At 11,400 devices it kept every promise. At 150,000 it has 373 zones, and each try found something.

## What stood in the way

| what happened | cause | mend |
|---|---|---|
| `run --record light` was refused on a disk with 60 GB free | It asked for a budget of 127 GB that six minutes cannot fill | Ask for what the run can write |
| `run` lost real time on 20 shared cores, with 17% of commands late | Each bit of a switch's news rebuilt all controllers of a host; each switching event held a copy of every region's rows | [Refits in place](control-speed.md); shared rows. A grid process went from 1.7 GB to 0.34 |
| Its audit was to take 11 minutes | The last periods were judged on one core | All cores |
| `simulate` crashed | `hmac.digest` takes no checkpoint of over 2 GiB | `hmac.new` |

## Wrong answers

**Vars that fade passed for a weak inverter.** In a low sun a roof gives only the vars that IEEE 1547 asks of it. As its zone's ratio fell through that
limit, the shortfall was small and steady, so `Gain` learned it. When the sun broke through, the roof gave a fifth too much for up to 45 s. `Gain` now learns
nothing from an output that sits at that limit. This alone mended the three regions that it was tried on. `test_gain.py` has it.

**The audit called batteries at their limit short of it.** Where a job leaves less than the headroom, the table is flat from 1 to 2, so a command that
missed the limit by rounding stood for a ratio under 1. The first allowance for that, the job's whole recent move, was too wide, and was narrowed after a second reading.

## What is left

| | `simulate`, 294e5eb | `simulate`, final rule | `run`, 5788020 |
|---|---|---|---|
| voltage broken, group-ticks | 360 | 93, in one zone | 293, in at least five |
| fairness broken, group-ticks | 894 | 31, in one zone | 82, in at least three |
| longest spell where capacity suffices | 12.4 s | 10.0 s | 10.0 s |

The other four promises held in all three. Part of the fall is the audit's mend, and part meeting slides sooner. The causes:

- **A section that was picked up is helped too slowly** (F99, in both). Only 20 of that feeder's 74 controllers run, since the section's roofs have yet to boot.
  The one battery that reads 0.946 pu is doubted, as no other bears it out. So the zone stays at a ratio of 0.67 for 7 s, and is at its limit only after 21 s.
- **The ratio dips when hosts return** (F87, in `run`): from 2 to 0.93 for 1.5 s, in a zone that is short of capacity.
- **A battery whose job uses nearly all its rating** is a few watts short of a limit of 60 to 160 W, which is over 2% of that (F34 and F177).
- **Batteries cross the reserve at different paces** (F51, in `simulate`), 0.05 apart for 3 s.
- Two zones are unfair 30 s after the sun's step in `run` (F260 and F357). That was not traced.

The target of 5 s is missed. In the slow spells that were read, a transfer or a fast slide needed nearly all that the zone had. The ratio got there in three or four steps,
each of which waited for real meters to show the last, so it reached its limit after 7 to 9 s.
