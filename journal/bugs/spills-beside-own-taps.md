# Needless spills beside own taps, and a spill that was withdrawn too soon

| how it showed | cause | fix |
|---|---|---|
| The IEEE 34 spilled 69% of a phase's sun in steady weather (494030). | A device spilled for an unmetered bus beside the source, which moves an eighth as far as its own. The wrong swing was not the cause. | The margin for a bus that its zone lowers by under 0.005 pu counts for the vars only. |
| An island of J1 spilled 28% (494072). | Guardians took wards beyond the cut for dead, and so for unaided. | After 30 s of cover, a ward counts for the vars only. |
| A biased sensor kept a spill of 21% going (495043). | The doubt of its jump ended at the next shock, which was a capacitor. | A jump that nobody has shared for 8 s asks no spill until it is undone, or has faded by 0.0012 pu a minute. |
| On ckt7, short of capacity, a third of a zone was not at its limit after 10 s. | Every device that had asked for everything took itself for the leader. Those whose buses had come back reset the spill. | A plan at its limit is not withdrawn. |

All four apply beside own regulators and capacitors only.

**Costs.** A ward that has really been dead for 30 s gets no spill unless its guardian's own bus needs one.
494030 now breaks voltage by 0.0003 pu: the spill had lifted two customers of another phase so far that they counted as held upstream.
Their phase has no device above the regulators, so nobody sees them. It is the same breach as `test_customers_beside_the_ieee_34s_source_come_back`.

Paired with de81874 under its audit, no verdict changed on `feeders` 641000 to 641119 (20 broken) or `feeders+hardware` 642000 to 642039 (12), with own regulators.
Nor did the counts of crashes that do harm. Curtailment fell from 13.1 to 12.8 kWh. Of those seeds, only 642025 guided this change.

**Tests.** `test_a_zone_that_is_short_of_capacity_stays_at_its_limit` passes. The three spills' tests remain expected failures for their other breaches, and fail plainly on a needless spill.

**Still open.** A spill for a ward in the first 30 s. With twice the true swing a spill ends too slowly (494085, 494018).

| also tried | result |
|---|---|
| No spill for any ward, or after 10 s | A new needless spill on a lossy radio (405013), and a bus out too often (642025 with hardware). |
| Slack that outlasts a round of the plan counts up to five times | 494085 and 494018 still spilled needlessly, and 642025 was out too often. |
| The gain for an overdue bus runs over a whole spell, with its short returns | With the row above it mended 494018, but 111063 spilled 39% for 25%, and its crash rose from 0.040 to 0.067 pu over no control. |
| A ramp of the sun no longer counts as taps (each reading of it does) | 640114 stayed fair, but 443027 gained a conflict. |

**Dead wards against islands.** A guardian cannot tell the two apart. Each variant ran on J1 islands (732002, 732004, 732005, as in the test), and on seven resistive lines with a dead far end.

| after 30 s, a ward counts for a spill | islands that spill needlessly | lines that break voltage, fairness |
|---|---|---|
| never | 0 of 3 | 1, 4 |
| always, as before | 3 of 3 | 0, 0 |
| while the guardian's own bus would be out without the spill | 2 of 2 | 0, 0 |
| the same, by 0.55 of the swing | 2 of 2 | not all run |
| the same, by 0.35 | 0 of 3 | 0, 4 |

An island overrates its swing, so its spill seems needed. The last row is now in force, with [the cause of its unfairness](four-wrong-spills.md) mended.
