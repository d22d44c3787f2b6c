# The audit against the independent check

Balanced campaign seeds 710000 to 710299 under `corridor`, at f691dde, each record judged by both. They agree on which promises are broken in 293.
In 26 the audit calls fairness "excused" where the check says "kept" or "not exercised", which is a matter of words.

| seed | audit / check | why |
|---|---|---|
| 710012, 710022 | voltage broken / excused | Buses came back from a conflict and did not stay. The audit adds their short spells up; the check accepts the return. |
| 710223 | voltage broken / excused | Short spells add up while 28 of 29 devices are excused. The one that is not could have brought the bus in, which the check does not ask. |
| 710225 | voltage excused / broken | A shock throws a group that is rightly at its limit across the band. No design could meet the old deadline. The check now gives a new one, and agrees. |
| 710287 | voltage excused / broken | Churn had split the zone, and the device that the check blames was in the other group. The check counts those links as up. |
| 710031 | fallback kept / broken | A silent battery tapers off at its floor, as promise 1 demands. |
| 710192 | fairness broken, out of reach / kept | Ratios of 0.77 and 0.66, 30 s after the last change, in a group that takes 36 s to cross. The check sees it too, on 6 ticks against the audit's 5. Under churn it cannot tell one group from two, and it printed "kept" for what it had not decided. It now prints "undecided" (`test_a_group_that_is_unfair_under_churn_...`). The first guess, that they date the change differently, was wrong. |

## Hardware and feeders

Seeds from 480000: 80 of `hardware`, and 73 of `feeders` (480000 to 480062 and 480090 to 480099), 37 with their own regulators and 36 with members.
First the check had to learn trips, fading vars, gains, bystanders and timing by device: it called 5 of the first 12 honest records untrue (`tests/independent/test_hardware.py`).
Then the two agreed on which of the six promises are broken in 70 of each. The audit was mended in between, so the runs are of several commits. In all 153, the exit code, the table and `summary.json` agree.

| seed | audit / check | why |
|---|---|---|
| hardware 480025 | fairness kept / broken | The last watts of a spill that was over. The check now allows a lag its last 2% there, and agrees. |
| hardware 480040 | fairness excused / broken | A battery 0.002% above its floor. The check now allows the 0.1% by which an estimate may be off, and agrees. |
| hardware 480042 | fairness kept / broken | One tick at a spread of 0.0403, inside the audit's wider rounding. |
| hardware 480012 | fairness broken / kept | The check gave a polled battery credit past its command. That is mended, and the run is now undecided, as below. |
| hardware 480043, 480055, 480071; feeders 480030, 480032 | fairness broken / undecided | Churn. In 480043 the audit also finds one device late because no news could have reached it, and marks that out of reach. The check excuses any silent device. |
| hardware 480013, 480058 | voltage excused / broken | As 710225. |
| hardware 480029 | voltage kept / broken | As 710225, but no verdict fell due, so a spell of 10.9 s was shown as a plain "kept". It is now "excused" (`test_a_group_that_does_all_it_can_...`). It also led to [a stricter rule](../bugs/late-answer-called-prompt.md). |
| feeders 480056 | harm kept / broken | 307 silent roofs spill together. Without all their spills 146 buses would be out, but each could be spared alone, which is all that the check asks. |

The check's `j1-noon` with seed 41 was unfair by the audit alone. Control provokes taps from 79 s on, which the check took for shocks. It now asks OpenDSS whether the weather alone would have made each step (`test_a_step_is_a_shock_only_if_the_weather_asks_for_it`).

Of 64 more seeds from 490000, each with a forced silence, conflict, dead host or change of the fleet or else beside own regulators, four differed. In 490014 the check took the end of a false reading for a swing, which is mended.
In 490044 a silent battery goes to neutral for a retirement that it cannot commit, and is still moving 13 s later. The audit gives it 20 s to settle anew, and the check does not. 490004 is churn. 490055 breaks voltage by both judges, and harm by the check alone: a silent roof spills for a bus that the source holds,
and the audit's harm excuses it because another island of its zone needs a spill.
The audit no longer [does that](../bugs/islands-excuse-each-other.md), but still finds no harm in this seed: the spill eases, by 0.0002 pu, two buses that are out of band and not held, which is all that the promise asks.

## After the excuses by others were narrowed

Balanced seeds 690000 to 690299 under `corridor`, with the audit of b90c07e: all with up to 400 devices and some with up to 1,000, 256 in all. The judges agree on which promises are broken in 253.
They also agree in 21 of 22 seeds from 690300 with up to 150 devices, a forced silence and forced changes of the fleet.

| seed | audit / check | why |
|---|---|---|
| 690043, 690301 | voltage broken / excused | A lone device with its own bus in band is short of its limit while a bus that it is nearest to is out. The promise asks it to go there. The check asks that of no silent device. |
| 690118, 690161 | fairness broken / undecided | Churn. |

## After a restart became an excuse

All of the balanced seeds 800000 to 800299 under `corridor`, at ce9db84, and again with the same result at 3580a02 with [the fix for a restart in a silence](../bugs/restart-in-a-silence.md). The audit calls 20 broken. The judges agree on which promises are broken in 299, and on the spells and voltages in all.

| seed | audit / check | why |
|---|---|---|
| 800037 | fairness kept / broken | One battery follows another into the reserve at its full ramp, up to 0.12 behind. The promise counts a device that its ramp holds while it moves toward the group's ratio, and the check gives no such credit. At b581380 the check also blamed a group of two as it came back from a silence, which is mended. |

With a forced silence and a forced crash and no big zone, at 84ed0be, they differed in 4 of 60 balanced seeds from 801000, and in 8 of 40 of `hardware` from 801060.

| seed | audit / check | why |
|---|---|---|
| 801051, 801083, 801063 | fallback kept / broken | A silent device ramps into a request. The check now excuses that, and agrees. |
| 801006, 801019, 801028 | voltage broken / excused | A device that is or was silent is short of its limit for a bus of its group. The check asks less of those, as in 690043. |
| 801006, 801082 | fallback broken / kept | Devices move some seconds after a restart. The check gives each a whole ramp from neutral, and the audit only the way that it went. |
| 801060, 801088 | fallback kept / broken | Slow polls. The audit adds a poll and a dead time to the 20 s, and the check does not. |
| 801070 | fallback kept / broken | A polled device answers a false reading at its next poll, where the check does not look for one. |
| 801077 | fallback kept / broken | A roof ends a needless spill, as promise 6 demands. |
| 801062 | voltage excused / broken | A battery tapers at its floor while its lagging vars follow a full command. |
| 801063 | voltage excused / broken | Two reversals 7 s apart, with a lag of 2.2 s. It looks like 710225, but was not traced to the tick. |

The scripted attack, on 20 seeds from 800000, missed no breach and blamed no honest twin, but for one pair that is "unproven" for its late commands.

## Seeds from 950000

All of the balanced seeds 950000 to 950299 under `corridor`. At c6034d8 the judges agree on which promises are broken in 298, and at f3983a8 in 299, where the audit calls 13 broken. They agree on the spells and voltages in all.
The second run is not independent of the first, which led to a fix. When that fix was narrowed, the 29 seeds with changes of the fleet were run again, with the same verdicts.

| seed | audit / check | why |
|---|---|---|
| 950217 | fairness seldom due / broken | One battery of 2,925 devices hears nothing for 2.1 s and falls back for two ticks. Its output then lags back to the limit. The audit excuses it until it stays there. The check counts 9 ticks in which its vars are 2% short or less, while its kW are in the reserve. |
| 950267 | fallback broken / kept | A silent roof ramps into its retirement. The audit was wrong, and [is mended](../bugs/late-request-in-a-silence.md). |

## With limits, own curves and rated wires

`benchmarks/two_judges.py` runs balanced seeds with no big zone: 120 plain, 90 with export limits and 60 with own curves, beside 30 feeders with own regulators and much solar.
The check first had to learn a scenario's limits, IEEE 1547's curves with a run of its own under them, overloads, and the 10% of time out of band.

Seeds 1410000 to 1410299 guided that work, and the judges agreed in 290. Seeds 1440000 to 1440299 guided nothing until they had run, and they agreed in 297.

| seed | audit / check | why |
|---|---|---|
| six from 1410072 | durability kept / broken | The check took a retired inverter's own curve for a command. Mended. |
| 1410188 | fairness kept / broken | The audit took a move that own curves damp for a shock. [It was wrong](what-the-audit-no-longer-allows.md), and now agrees. |
| 1410172 | fairness kept / broken | A battery's lagging kW were 0.4% short of a full command. The check now allows 2% there, if the inverter has a lag. What the output lacks still counts toward the tolerance. |
| 1410236 | fallback kept / broken | The check dated the end of a false reading one tick late, and so gave no excuse. Mended. |
| 1410120 | fairness kept / broken | Churn cuts a zone of 81 into 43 and 38. The check lets any zone's radios join them, and the audit only the planned relays. The promise does not say; it is a known issue. |
| 1440035 | fairness kept / broken | Two roofs behind a transformer at 97% give no vars. The check now knows of that, and agrees. |
| 1440175, when the 30 feeders ran again on later code | fairness broken / kept | Three devices behind one transformer give up unequal shares. The check now asks for equal ones too, and agrees. |
| 1440015 | harm broken / kept | A bus is at 1.060 pu, and at 1.039 in the audit's run with no control. The check keeps the taps as recorded, where a neutral fleet would reach 1.206. |
| 1440240 | fallback kept / broken | A silent battery tapers off at its floor, as in 710031. |
