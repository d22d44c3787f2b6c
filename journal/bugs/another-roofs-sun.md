# A battery took another roof's sun for that of its own service

**How it showed.** A test of [the narrower hold](next-phase-excuses-too-much.md) put a cloud over part of the street. In four of six cases a customer was pushed out of band, as far as 0.934 pu, and in two the battery was short of its limit.
A silent battery also trusted its last sun for 15 s, and did harm for 83 ticks.

**Cause.** It believed whichever roof it had heard last. But the next phase's lead is almost all the work of one to four roofs on or near its service, and on EPRI ckt7 most of those are in other zones, whose frames it never hears.
The tests had moved the sun of all roofs at once.

**Fix.** Commissioning works out what each roof does to that lead, and names up to three that the battery can hear. Each speaks for itself alone, and every other roof counts as in its worst sun.
So does a named one in a silence, or when it has not answered within 2 s of a move in the battery's voltage. A roof tells what it can give as a share of its commissioned rating: a derated one had told full sun, which did harm for 244 ticks.

**What failed.** With the worst sun, the silence still did harm for 7 ticks. The battery took the roof beside it to ease off as its own fallback did, while that roof stayed at its limit and pulled too. Alone, it now assumes the worst of the others.

**Cost.** No harm is bought with holds that the audit does not excuse.

| ckt7, fleets 1, 7 and 800001 to 800003, 12 s in 3 heavy weathers | before | after |
|---|---|---|
| runs that do harm | 0 | 0 |
| "not at limit" | 0 | 7 of 15 |
| bus-seconds out of band | 180,775 | 180,782 |

The lowest voltage is the same in each. To leave out the far roofs did not help in three of those runs: the cause is the near ones in other zones.

**Some such hold is forced on any design, given those links.** With no radio path to a roof, a battery cannot tell a dark roof and a customer who is out of band anyway from a sunny roof and one who is in.
Its limit would be right in the first case and harm in the second. So the audit now allows any sun on a roof to which no chain of links leads, as it did where a zone had no roof. The table's "not at limit" is from before that.
The four ckt7 tests that showed it keep every promise again. A review found such a pair: a shop of 145 kW in half sun and one of 160 kW in the dark differ by under 0.001 pu at the battery.
That reader also showed that the new rule is not the strictest possible: a battery that gives nothing can pass where 30% would keep every promise. That is [mended](idle-beside-a-pulling-roof.md). The holds that remain where links do cross the zones are pinned.

**A clipped roof.** A test of the fix found harm beside 14 kW of panels on 10 kVA: the roof told 0.71 of full sun at its full output. Such a roof is no longer named, so it counts as in its worst sun.

**Still open,** each as an expected failure: a battery that idles beside a roof that takes no part or is dead, and one beside a derated roof, whose vars it overrates.

**Tests.** `tests/control/test_next_phase.py`, from `test_it_takes_no_roofs_sun_for_anothers`.
