# The independent check

**Problem.** The audit and the controllers were written side by side, so they could share a misreading of the promises. The
checker in `tests/independent` was written by a model that read the promises, the design, the docs, `--help` and the agreed
interfaces, and none of `control`, `host` or `audit`. [The manual page](../../docs/independent-check.md) has the current result.

## Choices

- **Durability as linearizability.** Comparing the final rating with the product of the acknowledged scales fails as soon as two
  clients share a device or one sets `kva`. It also misses a change that is lost and later covered up. So the checker searches for one
  order of each device's requests that explains every answer and every state in the record. Multipliers are random, so no two mistakes cancel.
  If only a second use of an id explains what was seen, the breach is one of idempotence.
- **Its own clock.** The product's log of requests is not trusted, and does not hold an outside client's requests anyway. The ticks in
  answers bound when each tick happened on the clients' clock.
- **A relay for partitions and twins.** Scenario events only cut the modelled radio, and two processes cannot bind one port. A
  UDP relay on loopback does both with no privileges.

## Breaches found in the product

| found | cause, as seen from outside |
|---|---|
| `full-size`, seed 1: two groups unfair (spread 0.06) 35 s after the last fault, in steady weather | After the cloud had ended, F04's ratio ran from 0.35 to 0.89 while its lowest voltage rose from 0.961 to 0.984 pu. The group came apart when it let go. The same faults in `simulate` overshot less and stayed fair. |
| `drained`, seed 1: devices left their limit in a group that was short of capacity | 0.7 s after a device was installed, its neighbors doubted their own sensors and dropped from a ratio of 2 for two or three ticks. |
| `full-size`, seed 1: one command pushed away from 1.0 pu after 2.0 s of silence | Seen once, on real processes only. In virtual time the same controllers turn at exactly 20 ticks. |

`fairvolt check` saw the first two as well, once a drill had provoked them. At `e0dacd7` the first had shown in two of four runs, the
second time milder, and the second in three of three.

## The second check

Another model repeated the check from clean clones, again without reading `control`, `host` or `audit`. These are all its runs, at seed 1.
No rule was loosened. Every breach was of fairness in `full-size`; the installation in `drained` and the late fallback tick did not come back.

| commit | run | load, of 32 cores | unfair group-ticks (audit) | widest spread | cause |
|---|---|---|---|---|---|
| `8a0fa8d` | everything | 4 to 13 | 47 (47) | 0.127 | quick restart 38, letting go 9 |
| `83fb859` | `full-size` | 1 to 4 | 34 (33) | 0.196 | quick restart |
| `e25f79a` | `full-size` | 1 to 6 | 53 (52) | 0.197 | quick restart |
| `85b63c5` | everything | 3 to 15 | 72 (70) | 0.055 | letting go |
| `85b63c5` | `full-size` | 2 to 8 | 0 | 0.036 | |
| `85b63c5` | `full-size`, beside the last | 2 to 8 | 0 | 0.035 | |

**The quick restart** was new. On a quiet machine `run` had a killed host commanding again in 0.7 s, so `running` never dropped and
neither judge saw a change of members. The restarted controllers aimed at 0 until they heard their group, and four to six groups were unfair for
about a second. `85b63c5` holds the command in force through a restart, and its audit counts a new epoch as a change of members.
That reading is sound, since a killed controller is not running however briefly. The checker did not adopt it, so that it tests the
hold and not the excuse: the breach went from three runs of three to none of three.

**Letting go** is the first check's breach, and is not cured. The cloud stops deepening at 150 s, and most zones raise their ratio for
another 15 to 30 s: at `8a0fa8d`, F23 went from 0.53 to 0.98. The guess was that frozen hosts lengthen the horizon, since late frames in two ticks
in a row took a test's crossing time from 5.6 to 20.6 s. At `85b63c5` five such ticks change nothing, yet in the run that broke F03 still went
from 0.47 to 1.00, so that was at most part of the cause. F36 went from 0.22 to 0.47. On the way down one part of it fell faster than
the rest, and stayed up to 0.055 lower for 7 s with its radios hearing normally.

**Coverage.** The manual had three rules that the checker lacked: output inside the largest rating so far, output inside a cut after its
acknowledgment as well as at it, and no command to a device that is not enrolled. They were added in `e25f79a`, each with a doctored
record, and have held. The remaining gaps are listed on the manual page.

## The third check

`eff72ce` counts a host's freeze at once and only once, and was aimed at the breach on letting go. A third model ran the unchanged checker
from a clean clone, without reading `control`, `host` or `audit`. These are all its runs, side by side at seed 1 and a load of 3 to 8.

| run | unfair group-ticks (audit) | widest spread in `full-size` |
|---|---|---|
| everything | 0 | 0.031 |
| `full-size` | 15 (13) | 0.061 |
| `full-size` | 0 | 0.026 |

**Letting go is still not cured**: one run of three broke, as at `85b63c5`. F12's total output went from 693 kvar at 150 s to 1,219 at 170 s,
and was down to 918 at 179 s, when the breach began. F03 went from 787 to 1,265 kvar. The breach was shorter than the last (fair after 31.3 s, against 37.0)
and a little wider, and the two clean runs had more margin. Three runs cannot tell that from chance. Every other verdict was kept.

## Where the two judges differed

| case | who was right |
|---|---|
| `split`: 275 unfair group-ticks | The audit. The first was 18 devices behind one link, which the radio model, asked directly, had down from 35 to 65 s. No record shows churn, so such ticks are now undecided, and `split` is also run without churn, where there are none. |
| `crashes`: one unfair tick | The audit. Past a ratio of 1 the table wants exactly the full kvar, and a lagging output was 0.003% short. |
| `noon`: 0.19% excused as silent, against a limit of 0.1% | The audit, on the wording: only a tick that is judged can be excused, which gave 0.001%. The rest are idle devices that the step catches between heartbeats. The checker prints all three readings. |
| a retirement 30 s into calm: 12 unfair ticks | The audit. The device must ramp to neutral while it is still a member, and safety comes first. |
| devices just restarted or re-rated, in a group short of capacity | The audit. No design puts them at their limit at once. They now get the promise's own 10 s. |
| a restart of the grid simulator: 266 breaches of the ramp | The checker. The simulator's reset is not a command. The audit was corrected. |
| a retirement sent by an outside client, called unfair | The checker. The audit excused only requests in its own log, and was corrected. |

Two more alarms were the checker's own mistakes: an inverter that is enrolled again starts from an output of 0, and a twin that
wakes before its successor has an epoch may still command.

## Tests reviewed

- **`guards.resumed`.** As strict as promise 1: the first command is within one step of the actual output, and of the set-point too. The property held for
  5,000 examples. It caught six of six wrong versions: ramping from the set-point alone, the output alone or zero, a step 5% too long,
  never resuming and always resuming. It does not show that the caller stays silent when nothing fits; the drills do.
- **Agreement of `ratio` within ten minutes.** Nothing promises a deadline for it, and the tests of the totals ask what they should. But the test
  returned at the first sample that agreed. On the bad radio that was at 170 s, and the ratios were 0.04 apart again at 570 s, so it did not
  show that they settle. After healing only the headroom total was asserted, and under churn only the median error.
- **A radio slower than surveyed.** Giving the 30 slow frames one at a time kept the frames and the threshold, and dropped on purpose the
  demand that one tick's backlog counts. But the 30 frames at the surveyed speed still came in one tick, which by then changed nothing at any
  age from 0.25 to 10 s, so that assertion could not fail. `85b63c5` gives those one at a time too. The test now depends on its count:
  with 24 to 40 fast frames first, the crossing time ends at 20.6 s in 11 cases, and at 18.6 or 14.6 s in 6, where 20 s is asserted. It is still there after 600 slow frames.
- **The backlog after a stall, the quick restart, and a new epoch as a change of members.** Each fails on `e25f79a` and passes on `85b63c5`.
  The last pins the first breach both with and without the restart; it does not show that other groups get no excuse. On the record
  from `8a0fa8d`, the new audit drops the quick restart's 38 group-ticks and still finds the other 9.
- **A radio slower than surveyed, again.** `eff72ce` tries every count from 24 to 40 fast frames, with the same assertions. That includes the
  old 30 and the six counts that fell short, so it is stricter. This review read the test and did not run it.

## The fourth check: real addresses, feeders and stricter promises

Another model extended the check, again without reading `control`, `host` or `audit`. It did read the other pages, and short
statements of how the audit reads each new rule.

### Why the relay had to go

The relay gave a twin and its successor one public address, and forwarded to both. So the grid could never turn back to the wrong
one, and a moved host never had to be found again. Drills now use real addresses unless they cut hosts off. No process is told
that another has moved: each gets the prepared list with only its own line changed, as a hurried operator would leave it.

The old judge could not have seen most of these faults anyway. A host that is never measured again simply left its group, and the
rest stayed fair. So the manual's promises of service became rules: a host that is up drives its devices, a change settles in 30 s,
a known device is never denied, and `status` shows no old reading as current.

| drill | on `870f34c` | after the fix |
|---|---|---|
| `frozen-installs` | 245 unfair group-ticks; 19 commands pushed away from 1.0 pu | kept at `664f0f6` |
| `restarts` | 723 unfair group-ticks, spread 1.0 | failed at `664f0f6`, `38875dd` and `4af97e1`, kept at `e7eb951` |
| `new-port` | host 0 undriven from 26 s to the end; 867 old readings from its twin | failed at `d4aaf79`, kept at `0243966` |
| `moved` | host 1 undriven after the grid's restart; 1,734 old readings | kept at `d4aaf79` |
| `damaged` | one host exited with 2; 8 changes never settled | kept at `d4aaf79` |
| `gone` | 7 changes stuck for 180 s; 63 records lost with the two team-mates' disks | kept at `d4aaf79` |
| `corners` | no retirement in the tiny zones; 252 answers of 404; a scale applied twice | kept at `d4aaf79` |
| `many-changes` | 32 to 10 acknowledgments a second; 421% of naive, 1,677% at the peak | 33 a second throughout, 78% at the peak, at `d4aaf79` |

Two drills did not provoke their fault at first, and were made harsher before any fix was tried on them.

- `frozen-installs` passed on the old code with 2,280 devices, and failed with 11,400. Probably a small host reads its whole
  backlog before it steps, and so never answers an old tick.
- `restarts` killed one or two hosts of three, and someone always had a plan. It now ends by killing all three.

### The excuse for a quick restart

The old judge gave a quick restart no excuse. The first run of `restarts` broke that rule by a spread of 0.042, while the zone was
letting go at 0.04 a second and the dead controllers held their commands. No design can follow while dead, and the promises now
allow 3 s and a ramp. A plain excuse would hide the very fault, a drop to 0 after 1.8 s. So the device is excused only while it
stays between the ratio that it had and its group's. Each run prints how many ticks needed that excuse.

### Feeders

| option | verdict |
|---|---|
| Read `circuit.npz` and solve it | Rejected: a mistake of the importer would cancel out. |
| Call `fairvolt replay` | Rejected: it is the product's code, and answers no "what if". |
| Compile the feeder's own files in OpenDSS, and solve every tick | Chosen: 2 s for the IEEE 34, 15 s for J1, 80 s for the 8500 at noon. |

The record's voltages agree within 0.00002 pu on the 8500 and 0.00008 on the IEEE 34. On J1 they were up to 0.004 pu apart
while customers sat just over 1.05 pu, where its model 4 loads jump and the product spreads the jump. Since that is also the band's
edge, OpenDSS counted 12 to 17% more customer-seconds out of band at noon. Once the jump was spread over 0.001 pu, the gap fell to 0.0012 pu.

"With its regulators at rest" has two readings. With their dead bands, a bus can move by a whole band for no reason of the
group's. With ideal regulators it cannot. The checker solves both: either excuses a group, and only both count against it.

To know what a regulator's own settings want, it enables that one control in OpenDSS and lets it act once. On the 8500 at noon with
the regulators left alone, that predicted the direction of each of the 86 steps that were compared.

### Breaches found in the product

| found | cause, as seen from outside |
|---|---|
| `new-port`: a zone stayed in two halves, at -0.11 and -0.22, and nothing was logged | Two hosts that had both moved greeted each other's dead ports. Fixed in `763cff1`. |
| `restarts`: buses sagged from 0.969 to 0.943 pu, and zones were unfair for 25 s | When a whole zone restarts nobody has a plan. Holding for 5 s only put off the drop to 0. |
| `hill-killed`: the audit called a sound record contradictory, with a spell of 4.0 s where 1.2 was true | Ticks from before a device's installation were filled in without the recorded taps. Fixed in `3295122`. |
| `twins`: 48 devices undriven for 13 s, and a first command 0.0007 kvar past the ramp | An old twin at the same address was never told that it had been replaced, and took its place back after 36 s. In the fight a controller took a new epoch without the restart's guard. One run in two showed it. |
| `restarts`: a restarted controller's first command came 1.5 s late, after the old one had expired | It wanted a whole step down while the output lagged by a hair, and no command fitted both. |
| `j1-killed`: two regulators tapped down to -16 and stayed there; a spell of 42 s, and harm | The device that had reported a peak restarted, so nobody took the peak back. |
| `pilot-noon-faults`: a first command 0.0015 kvar past the ramp | An agent took a whole step from a reading that was a poll old. |

### Where the two judges differed

Besides the drills, both judged over 200 runs of balanced campaign seeds under five rules, and 31 generated feeders.

| case | who was right |
|---|---|
| a sensor that reads 0.1 pu high spills 12% of its group's sun | The audit. Promise 2 wants that device at its limit. |
| a healed group of 16 lone devices, short of capacity | The audit. The checker took one of them for the old group, and gave it no time. |
| a silent device in a group that is short of capacity | The audit. Promise 5 makes it aim by its own voltage. |
| a device ramping back after a sensor fault; a battery at its floor, off by rounding | The audit. |
| unfair ticks under churn | Undecided here, broken there. |
| `ieee34-noon`: 287 unfair group-ticks excused as conflict | The checker. In OpenDSS a common ratio of -0.8 left only two buses out, which the audit itself called held by the source. |
| `restarts`: one unfair tick, of a controller that was dead | The checker. The restart's excuse began only with the new epoch. |
| `ieee8500-noon+members+slow`: 0.139% silent, against 0.0003% | Either. All but 3 of the 1,268 device-ticks had a ratio between 0.001 and 0.02, which the audit takes as 0. The checker's limit was left as it was. |
| `ieee34-noon`, with and without members: reserve spent on a held bus for a moment | The audit is stricter: the checker waits 10 s. |
| totals under `average`, in about 20 seeds | The checker is stricter: 1% for 30 s, against 2% from 45 s on. |
| three seeds with a late bus just after a heal, a crash or a long silence | They give the devices slightly different times to reach their limit. Left as they are. |

### Every run on real processes

All at seed 1. "Quiet" runs were on separate 6-core machines, side by side. The others shared six cores of a busy 32-core machine.

| commit, rule | runs | result |
|---|---|---|
| `870f34c` | the eight new drills, with `corners`, `restarts` and `frozen-installs` twice; `full-size` once, by the old judge | as in the table above; `full-size` kept |
| `664f0f6`, `schedule`, quiet | `full-size` 10 times, `frozen-installs`, `restarts` | fairness kept in all 10, with spreads of 0.016 to 0.033, but all 10 denied an installed device with 404; `restarts` unfair |
| `d4aaf79`, `schedule` | `gone`, `corners`, `many-changes`, `new-port`, `moved`, `damaged` | `new-port` unfair |
| `7d956d3`, `schedule` | the four drills of `hill` and `j1` | kept |
| `0243966`, `schedule` | `new-port`, both drills of the 8500 | the 8500 unfair in both, and harm in `ieee8500-lost` |
| `38875dd`, `corridor` | `restarts` | unfair by 0.044, before any fault |
| `e202de5`, `corridor` | `storm`, `disks`, `twins`, `islands`, `drained`, `grid` | kept |
| up to `a80e311`, `corridor` | both pilots | the ramp after a restart, in both |
| `4af97e1`, quiet | `full-size` 10 times, and nine other drills | `full-size` kept everything 10 times, with spreads under 0.01; `twins` and `restarts` failed |
| `4af97e1` | the six drills of members, both pilots | `j1-killed` and both of the 8500 broke voltage; `ieee8500-lost` was also unfair |
| `a5b4a2b` | `j1-killed`, `ieee8500-killed` | the 8500 unfair by 0.13 for 10 s |
| `e7eb951` | `twins` 3 times, `restarts` | kept |
| `6fdfa4f` | everything, with `full-size` 10 times | `full-size` kept everything 10 times. The eight runs of the next row failed, though not on fallback, and so did `ieee34-noon` (spread 0.93) and `ieee8500-killed` (0.043). The audit failed `drained` over a device whose rating had just been raised. |
| `d518331` | the same | `full-size` kept everything 10 times. `hill-cloud`, `hill-noon`, `hill-lost` and `ieee8500-noon` broke voltage and fairness; `ieee34-cloud`, `ieee8500-cloud`, `ieee8500-lost` and `j1-noon+members+slow` broke fairness, and `ieee8500-lost` fallback. |

One more batch was started by mistake before its fixes had landed, and stopped within a minute with no verdict.

The last check ended with feeders still failing. With regulators left as they are, the rule does no harm, but gives up fairness. A member
that loses its controller goes back to such settings, so `hill-lost` and `ieee8500-lost` fail in the same way. `hill-lost` had passed twice
before the rule's last changes, and failed twice after them. The IEEE 34 moved in and out of fairness from one commit to the next.

### Tests reviewed

- **Old request ids.** The test with 63 later changes gave way to one with 133 and every disk lost in turn. Stricter. The test of copies
  over several hops now turns the hosts' own network off, which keeps the radio's path under test.
- **Replay's stimulus.** A higher source and another rule, with the same limits and assertions. As strict.
- **The control tests, moved to the new default.** No limit changed. Eleven cases are strict expected failures, and most of them passed under
  `schedule`, among them campaign seeds 138, 246 and 247: those are regressions, honestly marked. `schedule` is still tested on such cases.
- **0.03 pu between the audit's solution and the record, where loads jump** (since taken back). Weaker. One 1 kW load of model 4 gives a whole feeder that
  tolerance, whether or not any load is near its jump, and it is six times what `replay` allows. A simulator that was 0.02 pu off there would
  go unseen by the audit. The checker holds such records to 0.005 pu in OpenDSS, and the worst in the last check was 0.0012.

## The fifth check: agents

**Problem.** Four checks had held hosts to the promises, and agents only through two pilots with a kill and a freeze. Agents then turned out to lose
acknowledged changes to old disks and twins. Their recovery was rewritten, and another model, which had written none of it, checked the result.
Unlike the earlier ones it read the agent's source and parts of the registry and the audit, to aim faults and to name causes. The rules come from the promises' text.

### Seeing what an inverter is written

| option | verdict |
|---|---|
| The agents' logs, or the pilot's record | Rejected: both are what controllers say of themselves. |
| The counters of the pilot's servers | Rejected: they cannot tell which of two twins wrote. |
| A Modbus server of the checker's own | Rejected: a second set of makes to keep true. The pilot's shares no table with the agent. |
| A TCP tap for each start of an agent, before the pilot's server | Chosen. It names the writer. It can also stop the process as a write arrives and hold that write until the thaw, so the write in flight is made and not hoped for. |

A write is judged by the same search as an answer: it is a sighting of "enrolled, and rated at least this much". So a write that races a cut is right if
some order explains it, and no tolerance in time is needed.

### The checker's own mistakes

Each of these first showed as a breach.

- **Stale answers of a running twin.** For 4 to 6 s after its replacement started, the old box still showed its own last state; in an island, for as long as
  that lasted. No design can prevent it and also let a box in an island drive on. Such answers may now be as old as the replacement. Those of a thawed box may not.
- **`mode: engaged` beside `state: recovering`.** The state already says that it does not know.
- **A twin that could never catch up.** All five of its neighbors had moved, and it was given their old addresses. A new start now gets the present ones; they are still not told of it.
- **A cut that was never acknowledged.** A box in an island drove on, so its replacement rightly held the cut back. The drill had waited for it.
- **Lapses.** A probe's own reads keep a Fronius's command alive on purpose, and a controller lives for up to a poll after its last write.
- **A battery stopped short of its ramp.** The quick plant runs eight times as fast, and so does its charge. Near the edges of the range, the ramp is judged only at real speed.

### Stricter promises

Short spells add up; a hopeless bus excuses no other, by a linear program for each of the three easiest buses on a side; a bus stays with its zone; and
a run with late commands is unproven. "Held upstream" now counts vars, and low buses. With vars a regulator's dead band nearly always lets a bus move
by 0.005 pu, so "both readings" would seldom have counted against a group. It now counts if the ideal regulator holds the bus and the real one leaves it out.
The test of that verdict had used `none`, under which two more buses are now rightly late. It uses the default rule and a heavier load.

Hosts' teams are laid out differently now, and with 240 devices all six hosts share every zone. So `gone` wipes two of five hosts that hold
copies, where it had wiped the only two.

### Found before that check

| run, commit | breach | cause |
|---|---|---|
| `third-at-noon`, `bf1f67c` | three zones curtailed up to 31% for no bus, and an island of 207 was unfair by 0.28 | An island spilled at -1.28. After the hosts came back, the whole zone stayed there for 16 s with its highest home at 1.018 pu. `simulate` showed the same harm. Kept from `928262f` on. |
| `drained`, `bf1f67c` | the audit: "not at limit" | It judged devices by their first command after a restart. Fixed in `daf3412`. |
| `test_agents.py`, `054a174` | a refused rise took effect after a cut | A retry of its id had hung on a frozen twin. By then it fitted, and the refusal was not remembered. Fixed in `8765b57`. |
| `agents-lossy-twins`, `054a174` | a battery moved by 1.30 kW in 1 s, at a ramp of 1 | Its written value lags the set-point, and snapped into a cut. Fixed in `2808ec7`. |
| the same | a watching agent called a rating "in force" | A repeated `retire` was answered by its kind, not by the present record. Fixed in `8765b57`. |
| `agents-twins`, `054a174` and `8765b57` | a Fronius's command outlived its controller by 3.6 s, with a timer of 2 | The replacement's look, to see whether the twin has stopped, restarts the timer. Fixed in `f68d723`: it disables that command. |
| `agents-islands`, `8765b57` | a box in an island wrote past an acknowledged cut for 1.6 s | Its replacement was being released, and so acknowledged the cut as "not in force" before it had disabled anything. Fixed by `a2bf41d`. |
| `test_doctored.py`, `234893b` | a silent device drifted by 0.127 | It followed its zone's slow letting go. The audit allows for what other devices do to a voltage; the promise does not. It passed again at `a2bf41d`. |
| `ieee8500-lost`, `d7f1956` | a silent device flapped between 0 and 0.57 | Each retry of a retirement that could not be copied ramped it down, and 3 s later back. Fixed by `a2bf41d`. |
| `d7f1956`, `928262f` | `hill`, the 8500, `j1-noon`, `ieee123-cloud` and `ieee34-noon` with their own regulators | The first two had always failed. The last three were new. |

All other runs of those commits were kept: the 13 older drills with a fleet of 2,280 or fewer, `orphans`, `blackout`, six of the seven drills of members,
`agents-storm` twice, `agents-disks`, `agents-lossy-twins` after its fixes, and `pilot-noon-faults`. One start of `agents-islands` failed before any agent ran, probably on a port that was taken.

At `ad8097a`, `full-size` and `agents-disks` were kept at seed 2. At `a2bf41d`, so were `ieee8500-lost` and `agents-islands` at seed 1.

### The check at `8f5304e`

Nine drills and four simulations ran at once, and the machine's load reached 48.

- **Three drills lost real time** by the audit's measure: `ieee8500-killed`, `j1-killed` and `frozen-installs`. They were unproven, so each was run once more at a
  load of 20 to 28. The first two were then kept. `frozen-installs` was unproven again, and was not run a third time. Both times that was 2 to 3 s into its own freeze, which
  the audit may be taking for lateness; that was not found out. The breaches of its first run stand.
- **`drained`.** A battery near its floor had been easing down along its charge guard when its host froze for 0.2 s. It then heard its neighbors, but no command of its
  was accepted for 3.6 s, and its vars expired with its kW. The guess is that no kW fitted both the ramp and the charge, so it sent nothing. Only the audit
  saw it: the checker gives a host 10 s after any outage. The audit's other breach there is its own mistake. It judged four devices on the second tick after their restart.
- **`short+slow`.** As the zone let go of its reserve, a solar inverter's lagging vars were at 0.979 of full, under a command that was full again. The
  table then allows it no ratio over 0.979, and the batteries were at 1.14. The rule was left as it was.
- **`ieee34-noon`** had been unfair for two ticks at `d7f1956`. Now it was fair, and the audit found reserve spent in vain.
- `j1-noon` and `ieee123-cloud` were kept again. `hill-lost` and `ieee8500-lost`, which failed the fourth check, were kept.

### Tests reviewed

Every changed or deleted line of an existing test from `b27fd7b` to `e5a06b4` was read.

- **Easier: calm weather in the report.** It had asserted that every device is idle or following. It then left out any device that acts on its own need (`16897a5`).
- **Easier: a hosting answer's tolerance,** from 4% to the search's resolution of 5% (`763b8ae`).
- **Narrower:** two tests of a regulator that goes back to a high setting now switch standby settings off, so they no longer test the default.
- **The audit's ramp after a restart** (`dff7db9`) is a little easier, with cause: solar that has tripped or is re-entering may begin at any curtailment
  down to none, since its inverter holds the output and no command does. The checker has no trips, so it cannot test that.
- **Stricter:** expected failures became one exact breach with a ceiling, and all but two of those cases pass outright.
- **As strict:** the rest, among them the slips of units, which no longer assert a version, since a refusal now takes one.

## The checks at `39095b7` and `8667c1b`

In the first, seven drills and four simulations ran at once, at a load of about 33. It took 17 minutes, and
at most 0.7% of the commands of any 10 s were late. `drained` and `frozen-installs`, which had failed, were kept. So were `hill-noon` and `ieee34-noon`, with voltage excused.

| run | what happened |
|---|---|
| `short+slow` | A zone stayed at its limit for 22 s after its load fell, and so left its reserve when fairness was due. A nearly empty battery's kW was still above its headroom while all vars had fallen to 0.96. Kept just before `e3144d2`, and broken by it. |
| `ieee8500-killed` | Restarted devices near their low limit crept from 0 to their zone's ratio at 0.016 a second. Their held command hid that for 5 s, and then they dropped. From the code: a lane took the first plan that it heard for a sudden push, and withheld it. |
| `ieee8500-lost`, `j1-lost` | In steady weather, islands let go over 15 to 20 s, and moved a silent device's voltage by 0.010 and 0.016 pu. That is more than its curve's play, so it followed. Nothing rang, but the promise counts peak to peak, and makes no allowance for neighbors. The rule was left as it was. |

`23c6e3a` and `ee2a320` answered the first two, and all 69 runs were made again at `8667c1b`, where both were kept. [The manual page](../../docs/independent-check.md#result)
has that result. The two fallback breaches came again, so they are no accident of timing. In `ieee8500-lost`, 15 silent devices moved by 0.07 to 0.29 in the
last 10 s of the cut, each one way only; the breach counts only the part that came after 20 s without a tap.

### Three mistakes of the checker

| mistake | how it showed | now |
|---|---|---|
| A silent device's excuse ended at the first tick at which it looked right. | The earlier breach in `short+slow`: behind a poll and a dead time, the dip began 0.4 s after the silence. The promise excuses it until it has ramped back. | The excuse stays open for the poll and the dead time, and ends by the actual output. Its longest length is unchanged. That record is now kept, with a spread of 0.014. |
| A battery's kW was credited with the move of its kvar command. | It kept the new `short+slow`, which the audit found broken. | Each has its own allowance, and both judges find the same seven ticks. |
| A group's ratio was the median of all its devices. | Two unfair ticks in `ieee8500-lost`: of three devices two had been silent, so one that was ramping back counted as back. | Devices that have just been silent have no vote. That record was judged again, and is fair. |

### Tests reviewed

Every changed or deleted line of the audit and of an existing test from `2e05a07` to `8667c1b` was read.

- **Easier, and within the promises: a restart in a zone that keeps restarting** is spared for 1 s, where it was one command. The promises allow 3 s.
- **Easier, with cause: reserve spent in vain** (`31542d5`) gets 10 s from the last need, where it got 0 to 10 s by chance. The promises name no such time, and both judges grant it.
- **Rightly changed: batteries that fill up.** The test asked for a ratio past -1.6, but the source was the worst bus, and -1.4 holds all others.
  It now asks that the ratio deepens by 0.1 and that the band holds.
- **As strict as at first:** a hosting answer's tolerance is 4% again (`2f76961`).
- **Easier than at first, with cause: calm weather in the report.** Under a tenth of the devices may lead, which no promise forbids. It now also asks that each zone's ratios agree within 0.02.
- **As strict or stricter:** a host's backlog on waking, kept pieces of a run, and the doctored taps of a held bus.

## A second reader

Five rules had been loosened after they fired. Each was held against the promises again.

| it had come to allow | do the promises? | now |
|---|---|---|
| A pause or a reserve lapses if the disk is lost before the inverter has its sign | No: an order is durable | Restored, and [partly mended](../bugs/pause-lapses.md) |
| Any battery with a job ramps from its set-point after a restart | No: safety has no exceptions and comes before voltage, and [a start could wait](batteries-keep-their-jobs.md#the-ramp-after-a-restart) | Restored, and pinned at 4.6 steps of the ramp |
| A paused device does anything for 10 s | Only the ramp down, which promise 1 demands | It may never ask for more, and has 3 s plus its ramp |
| A paused agent's inverter gives vars | Yes, by its installer's curve, which is no standby curve | Its curve must be as found |
| One of two rival `switch` commands is refused | Yes: the later news wins | Only for that reason, and they may not refuse each other |

`--core` then ran twice. With seed 9411, at `5191532`, only `season-three-disks` broke: [a pause lapsed](../bugs/pause-lapses.md) for 0.3 s. With seed 9412, at `ae9975b`, 11 of 13 passed: a first command [beside a moving job](../bugs/ramp-beside-a-moving-job.md) passed its ramp by 0.04 kW, and a box on an old disk spent its reserve for 5 s.
The last results of the whole check are older:

| on the way to 3a68a72, with seeds 71 and 73 | result |
|---|---|
| Voltage and fairness | **broke** beside regulators on their own settings. With members they held, but were unproven in the drills on the IEEE 8500, where a frozen host once left two customers out for 12.5 s |
| Safety, fallback, no harm and durability; twins, upgrades, the API, files, studies and pages | held |
| Agents: a frozen twin lands one write at most | **broke**: it undoes a late enable with a second write |
| Agents: a command lapses within the revert time | **broke** on a Fronius by 0.2 s, as running boxes were replaced |
| Agents: all else | held |

## Commands that last through a hole

A restarted grid process now [goes on from its commands](grid-restarts.md#commands-in-force). The checker still took each stretch of a record to begin at rest, and so a trial with seed 7 broke
`season` and `grid`. Its model changed, and no rule or limit did.

| it assumed | false breaches | now |
|---|---|---|
| Every epoch is new at a stretch's first tick, and every output is 0 | 3,464 of the ramp after a restart | Outputs are as recorded until the poll and the dead time have passed, and are worked out from there |
| No reading is older than that tick | 36 more, by up to 0.12 kvar | The lag is followed backward into the hole |
| That tick draws no charge | 37,265 of the charge | It is counted |

Both records were judged again, and are kept. A doctored jump just after a hole is still caught. The new drill `crews`, which is `two-grids` on twenty hosts, passed with seed 7.

A trial with seed 8 then raised two alarms that look false. Both rules stay, until someone else has reviewed them.

- Five first commands of `season` and `season-three-disks` passed the ramp by 0.02 to 0.23 kvar from a reading in a hole. There the lag's target was moving, which the backward estimate cannot know. Such a breach now says that it is estimated. A record of the polled output would settle it.
- A revocation was acknowledged with three of five hosts dead. Its third disk was the grid process's, as the manual allows, but the rule counts only hosts.

`--core --seed 9551` then ran once, at `dfc2509`. All 13 drills passed in 407 s, with nothing unproven and no difference from the audit.

**A test reviewed. Easier, with cause:** `test_a_restart_does_not_wait_out_a_job_that_keeps_moving` gives three batteries at their rating 24 s to command again, where all had 5.5 s.
Safety comes first, and their number is fixed. The others keep the old limit.

## The territory

The check had no export limits, personal keys, gateways or cells in its traffic. The `territory` drills reuse the seasons, and judge each cell by its own faults alone.
A limit is judged by the set of shares that its commands' earliest and latest times allow. The DNP3 master is written from the standard, so it shares no library with the gateway.

| finding | outcome |
|---|---|
| A gateway confirmed a latch-off, and the pause stayed | [Mended](../bugs/no-orders-without-a-clock.md) |
| First commands passed the ramp after a power cut | [Mended](../bugs/unmeasured-taken-for-retired.md) |
| A host crashed as it logged a spell | [Mended](../bugs/a-spell-in-a-zone-with-no-readings.md) |
| An inverter dropped its vars when its grid process restarted, once | The known issue of a derating that is learned late |
| `/metrics` failed 31 times beside installations | Open. `Node.counts` read arrays of two lengths |

The judge changed twice after its first runs. It now takes the sun that a limit leaves from the record, which ended 642 false breaches of the ramp. It also lets a command exit with 3 for an outdated folder during a handover, as the manual says.

Three drills at once on five cores made single commands take up to a minute. That run of `--core` was stopped after its first drill, which had found the crash.
On overloaded cores, a season's report of the transfer can also arrive after the transfer has been undone. The fleet then rightly believes the later news, and the judge raises a false alarm.

The live audit by cell was tried on 950 devices, with its threshold lowered so that two processes ran. In two runs with kills, orders and an installation, its last verdicts and figures were those of the final audit.

## The whole core on the final code

`--core --seed 8301` ran once at d09c745d, and exited with 1. Both breaches were traced in the kept records. The judge was not changed, and the run was not repeated.

**`territory-upgraded`: "only an order that stands is in force", 1,537 times.** A reserve of 15 s was sent at 156.1 s and acknowledged at 158.0 s. Controllers showed it from tick 1428 to tick 1571, and no longer at 1583, which is right.
The judge dates an order's end from the last tick that an answer to a change has carried. A grid process had restarted at 150 s, and no change in its zones was answered from then until after 159 s. So the judge began from tick 1341 when the grid was at 1437, and took the order for over at 1506.
It needs an upper bound on the tick there, and uses a lower one. The ticks in the listings would give it one.

**`season`: "output inside the largest rating so far", 6 times.** One PV system had been raised to 1.084 times its nameplate. It was derated to 1.011 during a hole in the record, from 97.1 to 105 s. After the hole its vars were 1.020 times the nameplate's, and fell with the inverter's lag. Its commands were inside the new rating.
The judge takes the largest rating only from the stretch since the hole, so it had forgotten the 1.084.
