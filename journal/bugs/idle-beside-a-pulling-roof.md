# A battery that gave nothing passed, because a roof pulled the next phase

**How it showed.** A test of [the audit's allowance for an unheard roof](another-roofs-sun.md) let a battery idle beside a shop of 70 kW, with all three phases in band. The audit counted it as at its limit.

**Cause.** The audit asked whether the customer was 0.005 pu lower than without control, whoever had done that. The roof's vars did 0.008 pu. The unheard sun only widened the hole: with the sun known, 98 kW in the dark passed too.

**What is safe in any sun.** Sun and load move the customer alike with control and without. So a total pull of up to 0.01 pu never breaks promise 6, whatever the battery cannot see. More can, once the worst sun has the customer under the band, after a step that is too small for a shock.

**Fix in the audit.** A device that holds back must use half of what others leave of that 0.01 pu. With no others that is the 0.005 pu that was asked before, and the other half is for the same reason: no meter reads that phase.
Only where others take all of it may the device idle.

**Fix in control.** The stricter audit showed that `corridor` idled too. It aimed at a total of 0.007 pu, so a roof that pulled that much left it nothing. It now takes 70% of what others leave.

| under the new audit | old rule | new rule |
|---|---|---|
| 108 streets (a roof of 5 to 13 kVA on each phase, six weathers): "not at limit" | 11 | 0 |
| the same: harm | 0 | 0 |
| EPRI ckt7, fleets 1, 7 and 950001 to 950006 in three heavy weathers: any breach | 0 of 24 | 0 of 24 |

**Cost.** Where others pull, less is kept in hand against a wrong estimate: 30% of what they leave, where it was up to 0.003 pu. The pulled customer is a little longer out of band, by up to 1.1 bus-seconds of 49 on those streets. The lowest voltage is the same in each.

**What got worse.** A test found that a roof beside the battery whose rating is raised by half now puts the customer 0.0001 pu past promise 6's line. The old margin covered that up to a raise of 1.6, though not of 2.
The battery takes the roof at its commissioned rating. It was the only new harm in that test's 263 random streets, and one went away, so the change stays and this is pinned.

**What failed.** To ask that of each device alone. Where a battery and a small roof hold back by the same share, the roof was blamed although the two used 70% of the margin. So the others count as adding that share too.

**Wrong guess.** That the test of the customer's edge mixed two opposite suns. It does, but the customer is lower with control than without, so one sun between them always meets both conditions.

**Tests.** `test_a_roof_that_pulls_too_is_no_excuse_for_giving_nothing`, and the one after it, in `tests/control/test_next_phase.py`.
