# Which allowances the audit can do without

**Problem.** Outside testing listed allowances that the promises do not give. Each was taken out in turn, and stays only where that showed that no judge or no design can do without it.

## Gone

| allowance | what it had hidden |
|---|---|
| The 10% of added time out of band counted only beside taps, capacitors or own curves | 0 of 120 balanced seeds gained a breach, half of them with real meters. Of 4,424 tests, 27 of `control/test_next_phase.py` did: a battery at its limit for a hopeless bus puts the next phase just out of band, and adds 11 to 65%. One test now pins that as an open bug. |
| Shocks were measured as if no inverter had its own curve | Seed 1410188 with own curves: 146 unfair ticks, where the independent check counts 147. |
| Own curves stood still when a spill was undone | A spill for a bus that they would hold at 1.049 pu. |
| A spill was futile before it had been tried | 1 of 27 sunny `as-built` seeds, seed 7710072 (600 ticks `not at limit`), and an island of J1 (6 ticks `out too often`, where its limit would have given 1.0335 pu). |
| A roof could pass its `most_spill` by 2 points | Nothing. With no tolerance at all 2 of 27 seeds broke. The one that was traced passed it by 0.03 points, since a command answers the sun of a tick ago. It is now held against the brightest sun that its controller could know. |
| The scenario's operator was absent while a recorder loaded | [Nothing but a late order](../bugs/a-slow-operator-called-disobedience.md). |
| A restore or a restart of one grid process excused all regions of a full record | A lost change in another's regions. |

A shock must now show both in the neutral voltage and with no control. The second alone would be the promise's words, but it dates a step later, by the curves' own answer, and so would have been laxer than before.

## A false breach

Undoing a spill kept vars that fitted their transformer only thanks to it, so the what-if itself broke the promise about wires. It now keeps only the vars that leave the element at 101%.
On 8 roads of full transformers, 5 had `needless curtailment` before, and 3 have now.

## What stays

| allowance | attempt | why no design can do without it |
|---|---|---|
| A controller's word that it waits | Ignored, counting from its return: 3 tests of real time fail. Assumed of all that have no command: 3 fail, one of them the same. | Two records that differ only in that word are a stalled host and a wait for a record (`test_real_time.py`). The word decides only between "unproven" and a verdict, and excuses no breach. |
| 30 s to end a futile spill | At 0 s, 1 of 27 seeds breaks. | The promises give it: those buses are then held upstream, and a spill for such buses is a breach after 30 s. The 20 minutes for which a finding stands are the 60 s of a trial over the 5% that it may cost. |
| A regulator that is timing a step | Without it, 0 of 27 seeds change. | With a delay of over 40 s, promise 2 wants the spill within 10 s, and promise 6 its end 30 s later, before any tap has moved. |
| A new group, and a bus that is thrown across the band | [Unused in 152 seeds](audit-allowances.md#three-more-measured). | A device that has just started, or is rightly at the opposite limit 9.9 s into a spell, cannot pass its ramp. Safety comes first. |
| `most_spill` for the length of an excuse | | A cloud makes the command in force a larger share at once, and the ramp limits its return. |
| Holding back for the next phase | | Its limit would break promise 6's 0.01 pu (`test_at_its_limit_the_battery_does_harm`). |
| Epochs and changes after a restore, and timing after a hole | | The disks or the ticks are gone. |

Three entries of that list were no allowances any more. The 90% of an element is judged at its recorded load, and the lighter load only narrows it. A zone that is fair for under half of the run is "excused" instead of "kept", which is stricter.
The need for a spill is tested once a second, which can only miss a tick that needed it.

**Still open:** [wires excuse voltage in the first 150 s](allowances-for-wires-and-lapsed-limits.md). That needs relief to lend its vars, and was not tried again.

`benchmarks/trials/audit_without_allowances.py` repeats the runs of the two allowances for spills that are left.
