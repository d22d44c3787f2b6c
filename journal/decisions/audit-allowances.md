# Every allowance of the two judges

A promise in plain words asks, in corners, for what no design can give. Each allowance below was added for such a corner, and each is bounded so that a rule cannot hide behind it.
[The manual](../../docs/audit.md) has the rules and their main tolerances. This is the whole list, as it stood when the manual was [shortened](shorter-manual.md).

## Unproven

| when | promises |
|---|---|
| ticks are missing or were written twice, or the run was simulated in parts | all. For a minute after such ticks, only safety and durability can be found broken |
| `v_pu` differs from what the outputs and the weather give: by 0.00002 pu, or 0.002 on an imported feeder | voltage and harm |
| a linear program fails | voltage |
| in `run` or `pilot`, the machines did not keep real time | voltage, fairness, fallback and harm; durability if it missed a deadline |

A breach stands in the first three cases. In the last, only breaches of safety and durability's untimed rules do, since the rule may not be to blame.
Real time is lost if over 10% of a region's commands of any 10 s are late, or a grid process is 2 s behind the clock. The pilot has its own limits, and writes `fell_behind` in `run.json`. A host that dies is
late for half a second at most. One that keeps reappearing without a command in time is late throughout. A restarted controller owes none while it leaves its inverter on the standby curve, for at most 2.5 s, a poll, the dead time and three lags once it has its epoch.

## Terms

**Ratio** `u`: the share of its headroom that a device uses; positive injects.

| `u` | kvar | battery kW | solar kW |
|---|---|---|---|
| 0 to ±1 | `u × 0.44 × kva` | `u × h` | 0 |
| ±1 to ±2 | `±0.44 × kva` | from `±h` on to `±limit` | below -1, curtails that share of the sun |

`limit = min(kw, 0.898 × kva)`. `h = min(limit, E / 2 h)`, with `E` the kWh above the floor or below the ceiling.

**Band**: the scenario's `band_pu`, 0.95 to 1.05 unless set. On an imported feeder it applies to customer buses.

**Group**: the running, enrolled devices of one zone that reach each other by radio both ways, perhaps through radios
that relay for the zone. Regulators and capacitors are in no group. A bus is in the zone of its electrically nearest device,
running or not, and belongs to that zone's nearest group.

- Cuts, silence, churn and a loss of 1 take links away; lesser loss and bursts do not.
- So does a real partition. Each host reports the hosts that it has not heard for 3 s, and the links from them count as
  cut since the last word heard. Hosts greet each other whatever the rule sends, so a rule cannot cause this by falling silent.
- A controller is running if it has reported in the last 0.5 s or commands, and no `crash` or `pause` holds it. A
  shorter stop is no change of its group. After a longer one it rejoins with its first accepted command, or after 3 s
  unless it lost its disk.

**Without control**: the same tick with every inverter neutral, and with wires, taps, capacitors and trips as recorded.

**Shock**: a bus's voltage without control moves by more than 0.01 pu within 10 s. It is dated when the move is
complete, so a step is one shock at one tick. A step of a regulator or capacitor counts only if the weather asks for it: with every inverter
neutral all along, it would have come to rest further that way. One that a member makes for its controller never does. A *shock of the weather* leaves out every step.

**Switching**: zones, shocks and what-ifs follow the live wires.

**Crossing time**: how long a flood that resends every tick takes from one far end of a group to the other, over one
seeded draw of the links' losses, bursts and delays.

**Settling time**: what an inverter's ramp needs from one limit to the other, plus four lags, its poll and its dead time.

**Faulty sensor**: one that a `sensor` event has, while it reads further from the truth than five deviations of noise and half a meter's step.
Its device is *misled* to read past a limit if the true voltage is not past it, or is over 0.01 pu short of the reading.

**Excuses end.** A restart, a silence or sensor fault that is over, and a new rating each excuse one device for 3 s and its
settling time, of which the ramp counts only for as far as its command has moved since. A request that is not yet committed excuses it for as long in all, counted while it is behind and no restart excuses it. Silence
is no excuse once none of the device's neighbors has sent a frame for 10 s. If excuses leave a bus with nobody to answer for it for 10 s,
all its group answers, but for devices that at that tick have just stopped, give their first command, or are being re-rated. One that has just started or been enrolled has 1 s if it sees its own bus out of band, and else 3 s.
If that too leaves nobody for 20 s, those that see the bus or are nearest to it answer at once.

**Just stopped**: a device that has missed two commands running, as at the start of a quick restart, until its last command is 1 s old. A battery with under 30 s of charge left at that command
may have no safe one to follow it, and counts as stopped until it has run down. Neither voltage nor fairness is asked of such a device.

## 1. Safety

Exercised by any command that is not neutral. The tolerance is 0.00001 of the rating, and 0.0000002 of charge.

| rule | breach |
|---|---|
| rating | a command past `kw`, `kva` or `0.44 × kva`, at the scale that the inverter holds |
| output past rating | an actual output past the largest rating that the device has had |
| ramp | a step larger than `ramp_kw_s` times the time since the last accepted command |
| ramp after restart | an epoch's first command further than that from the actual output, less any job. Where a job hides that, it may count from as far as the set-point; for a job that has just moved, by that move times 1 + lag / poll |
| expiry | a command over 2 s old that is not ramping to neutral, but for the kvar of a standby curve |
| off its curve | that kvar is past the curve, or nears it more slowly than its response time, a change of mode and the ramp allow, by 0.001 of the rating |
| wrong curve | a curve in an inverter that takes none, outside IEEE 1547's ranges, or changed while its controller was not running |
| charge | past floor or ceiling; for a battery that starts outside, any move away from its range |
| cut acknowledged early | the actual output was past the new rating at or after the acknowledgment |
| not a number | a command that is NaN or infinite |
| tap range, several steps at once | a member regulator or capacitor is at a position that it does not have, or skips one |
| step too soon | a member regulator steps for its controller within its tap delay of any earlier step |
| closed before discharge | a member capacitor closes for its controller within its dead time of opening |

## 2. Voltage

Every spell out of band ends within 10 s. It has ended once the bus stays in band for 2 s. Short spells add up: from 30 s after its
zone's last shock, a bus is out for at most 10 s in any minute. The start of a run is no shock. Exercised if any bus leaves the band, or would without control.

The audit solves every bus again from the recorded outputs and the weather. Where the recorded `v_pu` differs, the worse
of the two counts. On a feeder whose loads jump at some voltage, one state can have several solutions. The audit finds the simulator's by solving
the same ticks in the same order; after a gap in the record it may find another. Each tick past either limit gets a verdict, with other groups held at their recorded outputs:

| verdict | when | right if | else |
|---|---|---|---|
| held upstream | a source or a regulator's setting holds the bus; `held_by` names it | the group spends no reserve on it | reserve spent in vain |
| short of capacity | `u = ±2` would not do | every device is within 0.02 of its limit | not at limit |
| conflict | the group has high and low buses that no common ratio fixes | no unequal dispatch does better, or the buses come back | conflict |
| uncorroborated | one device sees it, further from every neighbor than the wires allow | that device is at its limit | uncorroborated |
| new group | every device of the group is excused | while those excuses last, and if more follow, for 10 s in all | as if none were |
| nobody running | no controller of the bus's zone runs; no other zone is blamed | never | nobody running |
| broken promise | anything else | never | late; or out too often, if only the sum is overdue |

- A device is also at its limit while it moves there at full ramp, while its output follows a command that is there, or
  if it is a battery giving all that it could still stop from. So is solar that curtails all the sun it can yet know of.
  Until the outputs have arrived, that counts only if the limit would not do.
- So is one whose limit lowers another phase of its own service by over 0.004 pu, while that customer is 0.005 pu lower than without control, and under the band.
  One who would be over 0.01 pu under it without control must also be under the lowest that any customer would be. The sun may be one of the last 3 s, or any if the device is silent, and any on a roof to which no radio links lead.
  It must also use half of what others leave of promise 6's 0.01 pu, since that is safe in any sun: twice its output, with the service's other such devices adding the same share
  of their limits, must put that customer over 0.01 pu lower than without control.
  It also fits any higher ratio. Once freed it has an excuse's time, if it gives no less. [Promises 2 and 6 pull apart](../bugs/harm-at-the-limit.md) there.
- An excused device is held as it is, like another group. A silence of under 30 s excuses if a neighbor has sent a frame in it, unless the device sees its own bus out of band. A faulty sensor
  excuses only while it is misled to read within 0.005 pu of the other edge or past it, with control or without. Where groups merge, an excuse is longer by the crossing time.
- A group that is short or held gets `cut_off` if its whole zone at its limit would bring its worst bus in. Otherwise `enough_with` names the
  fewest other zones that would, if any. Those zones' own buses are not considered.
- A window narrower than three deviations of sensor noise plus a meter's step counts as none.
- The wires allow the most that the branches can drop on the way to a device's third-nearest radio neighbor, with devices at their
  ratings or loads at three times theirs, and at least 0.01 pu.
- A shock that throws a bus across the band starts a new deadline only if no group could have ended the spell first: this one was at its limit, had a right verdict,
  or had brought the bus in within a crossing time and a settling time, of which at most 3 s, one lag, its poll, its dead time and the ramp that it used count. The spell's length runs on, and past 10 s the promise is "excused".

### Conflict

A linear program asks three questions of the group's outputs. If it finds such a dispatch, the buses must come back.

| is there a dispatch that | these must come back |
|---|---|
| brings all in, or leaves the worst bus 0.005 pu better, and puts no bus out? | all |
| leaves the worst bus 0.005 pu better, and does no harm under promise 6? | all |
| brings one bus in, puts none out, and makes none that is out 0.005 pu worse? | that bus |

So a hopeless bus excuses no other. If the worst bus already gives way to one that is just in band, a further return is not asked for where it would
take the worst over 0.005 pu from the best. The third is asked every 5 s: of all buses that the group could bring in together, of the two easiest, and of two more in turn.

"Come back" means within 20 s of the verdict, or later while the conflict still stands, and before the run ends. They may then be out for at most 10 s of the next calm
minute. A group that is short, with no bus within 0.01 pu of the other edge with or without control, gets no such time.

### Held upstream

On a balanced feeder only a source's own bus is held. On an imported one, the audit makes the group neutral and lets regulators and capacitors come to rest under their own settings. It then
puts the group at `u = ±2`, vars included, and lets them rest again. A bus is held if all four are true:

1. It is out of band in the first state.
2. It gains under 0.005 pu. Behind a regulator it is enough that the bus stays out, and gains under 0.005 pu
   more than the regulator's own terminal, which may wander over its band.
3. The holder is the cause: the bus lies within 0.01 pu of the holder's terminal, or regulators and capacitors took back a gain of 0.005 pu.
4. Headroom alone, `u = ±1`, does not bring it in.

The holder is the nearest regulator above the bus that is not on its last tap, or else the source. Nothing is held below
a member regulator whose controller is running and hears. A bus that fairvolt's own standby settings hold out is late, unless another of that regulator's
buses is within 0.01 pu of the other edge. Reserve is spent on a held bus if a device that is not misled that way is past `u = ±1.02`,
and for 10 s no other bus of the group would have come within 0.005 pu of that edge without the reserve.

## 3. Fairness

From 30 s after its last shock, and after a device last joined or left it, one `u` fits the actual kW and kvar of every device of a group to within
0.02, at every tick. The start of a run counts as such a change. Exercised once that is asked of two or more devices
whose ratio is not 0, that is, which 0 does not fit.

A rule has no radio if its frames have no payload: `none`, `ieee1547`, `local` and `power_factor`, with any options, or your own. Its fairness is
measured and not judged. A rule that has a radio is always judged, even if it sends nothing.

One device, or a tenth of a group, that keeps coming and going puts the deadline off only for the first 30 s of doing so.
After that, only the devices that come back are excused.

Outputs are allowed 0.0001 of the rating for rounding. A device also fits:

- any ratio further on, while its charge holds it back or it moves that way at full ramp. While its group stays unfair, ground that it has covered
  in the last 30 s of catching up does not count again;
- the share that it curtails of the sun that its controller could know of;
- a corner of the table (full kvar, no curtailment, a battery's limit) once its command is there and its output is
  within 2% of it. One that is cut to 0 fits every ratio once its output is within 2% of its uncut rating.

| excused | until |
|---|---|
| a group in conflict, its held buses left aside | a crossing time after it, and then as long as an excuse lasts, or a settling time if that is less |
| a device silent for 2 s, with a faulty sensor, uncorroborated, or with a new rating | it is back at the group's ratio, or its excuse ends |
| a device that has restarted or has a request | its excuse ends |

A device counts as back only once it has stayed there for its poll, its dead time, two lags and 0.4 s, since a slow inverter shows a dip late.

On a radio no worse than the reference (20% loss at any distance, up to 400 ms, no bursts or churn), device-ticks excused for silence
must stay under 0.1% of the whole run's device-ticks with `u` not 0. Only ticks at which fairness is due need an excuse,
so only those count; `excused.silent_share_at_any_time` counts the others too. A group of one needs no excuse.

`fairness_due_share` is the share of the running devices' time in which fairness was due. `time_to_fair_s` and `fair_share` excuse nothing. Time to fair runs from the last shock or change to the last unfair tick.
Unfairness that begins over 30 s later is timed from its own start. If a zone is still unfair at the last tick, `never_fair` names it, and
`time_to_fair_s` is only a lower bound. The table says "never", or "settling" if fairness was not yet due.

## 4. Durability

Exercised by an acknowledged request or a restart.

| rule | breach |
|---|---|
| acknowledged but not held | the inverter did not hold the change at the tick that the answer cites |
| change undone | its state changed without a higher version; in `simulate`, also without a request; after a gap in the record, an acknowledged change is gone |
| applied twice | one request's `scale` took effect again |
| acts while not enrolled | an absent or retired device gives power, or one that is not enrolled is driven |
| epoch fell, epoch reused | a command from an older epoch; no higher epoch after `crash`, `kill` or `wipe` |
| charge estimate, no charge estimate | off by more than 0.1% of capacity, both at the tick that it answers and at the next. Only an estimate that comes with an accepted command is judged. Or a battery driven without one |
| record lost | after the loss of one host's disk, no command for 30 s although every controller and link is up and its inverter has not tripped |
| total stays wrong | a group's reported shares miss its true headroom by over 2% for 10 s, from 45 s after a change |

In `run`, a client that is not fairvolt's leaves no log. Its changes are listed, not judged, and the device is
taken to have been asked 30 s before. A second equal `scale` is then "applied twice" only after a retry or a restart.
Totals are not judged in a zone that other zones' radios relay for, because a relay's share is not recorded.

## 5. Fallback

Exercised by a device that is silent for 2 s while it is cut off or its output is not neutral, and by a standby curve that acts. A rule that has no radio
is not judged.

| rule | breach |
|---|---|
| pushes away | a silent device's kW or kvar moves its bus away from 1.0 pu, and is not falling to 0 at full ramp |
| oscillates | from 20 s into silence and steady weather, its ratio rises or falls by 0.05 |

Weather is steady while the device's voltage without control has moved by under 0.001 pu in the last minute, taps that control provoked left out,
and has not kept one way at that pace for 15 s. It has the 20 s once in each silence and weather. They leave out the time for which it is stopped, or covers new ground at full ramp.
A restart, a trip, a taper for its charge, a false reading that begins or ends, a request, a new rating, or a step of 1% in the sun that fades its vars excuses it only as long as any excuse lasts. An open request does so once: at first, or later for a move toward neutral, but then not for the way back. For as long, such steps in the sun that it curtails allow a move of twice their share. To follow its neighbors is no excuse. Only these moves are, since another promise forces them:

| a move | is excused |
|---|---|
| toward the band | while its own bus, or one that it is nearest to, is out of band, or may be for all that a meter's step shows, or would be had the silent devices stood still; until that bus is 0.01 pu inside |
| toward 0 | while its output would push its bus away from 1.0 pu |
| up to -1 | while those buses are over 0.01 pu inside, or would stay in band if no silent device curtailed |

Unforced moves away from 0 add up across its two sides. A move of 0.05 there and back is excused only as an answer to others: while an excuse lasts
after they left no one output that would have kept promises 2, 5 and 6 all along, and if in the last 30 s or so they moved its voltage at least half as far as the silent devices did.
Between a high and a low bus, any output within 0.005 pu of the best would do. A needless spill forces a turn at most every 20 s. Taps count as others unless only silent devices can have provoked them.

Silence counts from when a frame can last have arrived, which is later than the log says if the host was behind. A voltage within five deviations of noise from 1.0 pu bars neither way. A device with a faulty sensor is judged by what
it read. A record cannot show what a controller aimed by, so "by its own voltage alone" is judged only by these effects.

An inverter on its standby curve pushes away if it is off its curve in that direction, or if its output outlasts its set-point by its delay and six lags. It oscillates if its ratio goes there and back by 0.05,
once the weather, the taps and the commanded devices have together moved its voltage by under 0.001 pu for 20 s.

## 6. No harm

Exercised by any command that is not neutral.

| rule | breach |
|---|---|
| pushed out of band | a bus is over 0.01 pu out of band, on a side where it would be inside without control, and its zone has had no shock of the weather for 10 s |
| needless curtailment | a group curtails over 5% of its sun for 30 s, and at no tick would that curtailment have helped a bus that is out of band without it and not held upstream |
| widened by recharging | a zone's worst bus is over 0.01 pu further out than without control, even just after a shock, while its batteries push that way toward their target charge, and for 2 minutes no bus would have been within 0.03 pu of the other limit |

The start of a run is no shock. Curtailment includes the kW that an inverter's rating gives up for kvar; "without it" then
means that the kvar gives way. An island that could be spared alone is not blamed if it holds one of its own buses together with others:
without its curtailment that bus would be within 0.01 pu of the edge, and without everybody's it would be out and not held upstream. The solar of a device that is misled to read above the band, or would be without the curtailment, is not counted, since promise 2 asks it to go to its limit.

## Real hardware

The hardware that a scenario describes changes how the promises are read, and only for the devices that have it.

| a device that | is read so |
|---|---|
| is polled or has dead time | Its output may be behind by as much as its command moved within one poll and its dead time, but counts as no further than its command. Under fallback only its command is judged, and it has that much longer to settle. After a restart its ramp may count from the output at its last poll. A battery may keep that much more in hand. |
| lags | Fairness is judged on its actual output, so a rule must move slowly enough, or lead. Its excuses last four lags longer. |
| has a kvar limit of its own, or vars that fade | At that limit it is held by its rating, and fits any ratio further on. A command past the limit is no breach. |
| has tripped, ceased or is re-entering | It fits every ratio and has no capacity. After a restart, its ramp does not count from an output that its inverter holds down. Its lost sun is `tripped_kwh`, not curtailment. |
| has a `kvar_gain` other than 1 | It is judged by its actual output. A gain under 1 holds its vars as a rating would. At 0 or less only its kW counts, as capacity and as ratio, and the time for which it was asked for kvar is reported. |
| takes no part | Its roof is weather. |

## Deadlines out of reach

A deadline that physics does not allow is still broken, and the exit code is 1. The breach carries the crossing time and
a reason in `out_of_reach`. The promise's own `out_of_reach` is true if all its breaches have one.

| reason | voltage | fairness |
|---|---|---|
| `crossing` | after a shock, devices that go to their limit as soon as a flood reaches them would not do | less than a crossing time and a settling time has passed, and the crossing time is the longer |
| `inverters` | the same, even if all knew at once | the same, and the settling time is the longer |
| `unseen` | no sound sensor is out of band, and the nearest one is faulty, or blind to a load that moved alone. A dead controller is no such reason | |

A voltage breach keeps its reason until it is 5 s behind that fastest response. A bus that is pushed out of band is `unseen` if its nearest
sensor is faulty. `fairvolt validate` warns of such cases before a run.

## The independent check

Where the promises' text asks for what no design can give, it reads them so:

- A device that ramps into a retirement or a new rating, or back from silence or a sensor fault, is excused for 3 s, its ramp and its lag.
- So is a restarted one, but only while it stays between the ratio that it had and its group's.
- A device is at its limit once its command is. One that joins a larger group has 10 s to get there.
- A polled inverter's kW and kvar may each be behind by what their own command moved in the last poll and dead time. It is not back from an excuse before those have passed.
- A device whose command is the full kvar, and whose lagging output is within 2% of it, gives the full kvar.
- A battery is held by its charge if it could not stop in time from twice its present power.
- A roof whose spill is over counts as uncurtailed within 2% of its sun. A battery may keep 0.1% of its capacity in hand.
- A silent device may go to 0 where it would push its bus away from 1.0 pu, and toward the band while its own bus is out. It may not go there and back while nothing else moves. After a new rating it has 20 s to settle again. When a false reading begins or ends it has 3 s, its ramp and its lag.
- A shock at a bus that throws it across the band starts a new deadline, if its group's outputs were at their limit, or had been on their way there from 3 s into the spell.
- A step of a switch is a shock only if its own control would have made it with every inverter neutral.
- A command is judged by the silence that its controller knew of: its own lateness, and that of its host when it last heard, are taken off.
- Sun that a device spills is no harm while its faulty sensor reads over 1.04 pu, since that may be true.
- A roof's rating in kW grows with a sun over 1, up to its kVA.
- A silent device whose own bus is in band is not asked to help another bus, since it may not push its own away from 1.0 pu.
- "At rest" is solved with the regulators' dead bands and without. Either excuses a group. It counts against one only if no dead band lets the bus in.
- Reserve is spent in vain on a held bus once no other bus has needed it for 10 s.
- A member regulator holds no bus on standby settings, since the product chose them.
- An agent that keeps running while it is replaced may answer as things stood when its replacement started. One that was frozen may not.

**What it does not check.**

- Agents are held to voltage, fairness, fallback and harm only in the two pilots, which have no twins or lost disks. Their inverters are models.
- Under fairness it gives no credit for a full ramp, and under fallback none for a poll or for ending a needless spill. It calls those runs broken.
- A request that stays open excuses its device up to three times: when it is sent, and before and after its effect. The audit allows one excuse in all.
- It gives no verdict of uncorroborated, so it calls those runs broken.
- It knows of no device that holds back for the next phase of its service, and would call that "not at limit". None of its runs is on EPRI ckt7, where some do.
- It knows no overridden feeder settings. It moves all sources together, and on a feeder all loads.
- OpenDSS's loads jump at 1.05 pu on J1, where fairvolt spreads the jump. So the highest voltages of `j1-cloud` differ by 0.0006 pu.
- It takes trips from the record, and any step of a tap for unsteady weather. The audit is stricter.
- On a feeder it gives late ticks their verdict once a second. It tests curtailment once a second everywhere.
- It gives a host 10 s after any outage, even a short freeze, and holds no device to its limit while it has no command. The audit is stricter.
- It takes lateness from accepted commands alone, and so misses a host that sends none in time. On a busy machine the audit says "unproven" first.
- It works out which links churn takes down with a copy of the radio's hash, which one test holds against the radio's log.
- Any change of the group gives a group 30 s to be fair. The audit is stricter when a few devices keep coming and going.
- It takes standby settings from the record. It takes the radio's log, the age of commands and `running` from the record's signals, and holds them only against the faults that it made.
- A kill loses no unsynced write, so a power cut here is a kill of every process. A full disk is a limit on the size of files, and a slow one a preloaded `fsync`. Clock steps are scenario events.
- No run has a faulty sensor, or a forged datagram that bears a peer's address.
- It does not check that batteries return to their starting charge, the zones that the audit names, effort or speed.

## The totals' allowance, measured

A total had 45 s to come within 2%. Under `ratio`, on `balanced` seeds 8840041 to 8840100, this many broke "total stays wrong" with other allowances:

| time after a change | error | of 60 |
|---|---|---|
| 0 s | 2% | 14 |
| 5 s | 2% | 1 |
| 10 s | 2% | 0 |
| 20 s | 0.5% | 0 |

It is now 30 s, as for fairness, and 1%, as in the independent check. Those zones are small, so I kept a margin.

## Three more, measured

`benchmarks/trials/audit_allowances.py` ran 152 `brief` seeds from 9910000, half with real meters, with and without a band of 0.96 to 1.04 pu on the largest zone.

| allowance | used |
|---|---|
| 30 s outside an ordered band with vars left | 141 runs used none, 8 used 1 s, and two 2 and 3 s. Seed 9910127 passed all 30 |
| a new group | never |
| a bus that is thrown across the band | it excused no run |

The band now has the 10 s of any spell, or an excuse's length where inverters are slower. The other two changed no verdict there. They stay, since each is for a case in which no design could act sooner.
