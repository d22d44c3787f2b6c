# Slack in place of cleverness

**Problem.** At b27fd7b `corridor` kept a guard of 0.004 pu, to stay near the least effort, and defended that thin margin with 94 numbers: a trend, a shock
detector, patience, droop credit, gentleness for weak lanes, withdrawal, objection and a reset on relief. It still missed a promise in 66 of 1,000 scenarios under
the promises' own conditions, and failed nine tests that `schedule` passed. A prototype with a guard of 0.012 pu, a fixed fallback curve and seven of those parts
switched off missed 49. Messages and kvarh became budgets, so the rule was changed in place (c7dcbec to 928262f).

The figures here are from the work: single runs on a busy machine, on seeds 70000 to 75399, and the audit grew stricter meanwhile (605d00f). Counts on fresh seeds are in
`docs/campaign.md`. [Deaths](wards.md), [spills](spills.md) and [conflicts](conflicts.md) have their own files.

## What went, and what came back

| part | outcome |
|---|---|
| the trend, with its history of ten seconds | Gone. A shortfall past a third of the guard now counts twice more, which needs no state: only a fast drift gets that deep. |
| the shock detector | Gone. A reset now follows from being blocked, not from having seen a shock. One bit is left: "my reading jumped by over 0.0105 pu". |
| droop credit | Gone. A lane adds 0.004 pu to its strain for each unit of its own push, so the zone takes the push over. |
| gentleness for weak lanes, stale bounds, the reset on relief, recruiting | Gone. |
| droop that quickens by how futile it has been; a fallback that integrates | One integrator with four named states, on top of the group's ratio or of a fixed curve. |
| patience | Came back in the reserve only, where there is hardly a guard. Without it, batteries that fill up one by one made a spilling zone unfair. |
| objection | Came back, for any unplanned move. Without it a hopeless bus lifted a home from 1.023 to 1.062 pu before anything had happened. |
| withdrawing a spill | Came back. See [spills](spills.md). |
| doubt of a lead that grew at once | Two simpler forms failed (below). The old idea stands: a jump is doubted unless a neighbor tells of a shock. |

## Options that lost

| option | what happened |
|---|---|
| No doubt of jumps, only of leads beyond the commissioned one | A sensor that turned 0.03 pu low took a zone of 60 to a ratio of 2. |
| A tracker of the usual lead, rising slowly | The liar's own droop hid enough of its lead to be believed within 3 s. Letting it also rise with the neighbors' strain believed the liar again. |
| Doubting an unusual lead at the limit too | With opposed branches the worst bus was doubted, and rode the limit on its own droop, half the time outside. Now only the reserve ignores it. |
| Droop for the unmetered buses in a lane's care | A lane's own push lowers its own reading, not theirs, so it ran to its limit and stayed there. It now leaves them to the zone unless it is alone. |
| A curve with no memory at all | A silent device followed its zone's slow release by 0.127 of ratio in steady weather; the promise allows 0.05. After 12 s alone the curve has 0.006 pu of play. |
| The curve's width by the lane's own swing | A silent zone with polled meters rang from 0.91 to 1.085 pu. It goes by the zone's largest swing, and past twice the usual width it slows down instead. |
| Everyone says what it can bear after a reset | In a wide zone the reset arrives after the change itself, so the answers were too cautious and caused a second flood past the 30 s. Only needs are repeated. |

## Wrong guesses

- **That 700 lines would do.** The first version had 1,029, and lost seeds to each thing that the table above says came back. Wards, districts, and the brace beside member
  regulators are new. The rule's folder ends at about 1,350 lines against 1,405, with 6 checked options and about 90 named constants against 94 unchecked options. The targets of 700 and 40 are missed: it is no smaller, though it does more.
- **That the wide guard would settle wide zones.** With links as drawn, 11 of 36 zones of 700 to 3,000 devices still missed a promise. They take 14 to 44 s to cross, so a
  planned claim lands 30 to 60 s after it is made, and a cloud uses up any guard by then. Only shorter crossings help: see [the planned mesh](../../docs/radio.md).
- **That effort would stay in proportion.** On a mild day the guard is nearly all of the effort: `day:small` spends 18 times the least kvarh, against 8 before. It is now fair throughout.

## Speed

`fairvolt simulate cloud --jobs 1 --record light`, timed in turn on an idle AMD EPYC, three runs each: 20.1 to 25.0 s at b27fd7b, and 24.3 to 26.0 s at 2d980c8. The medians differ by 6%, which is inside the first range, so it is no
quicker and may be a little slower. 35 devices take 3.7 to 4.2 s and 3.8 to 4.9 s. Idle lanes that have heard nothing for 2 s still go through the fallback's arithmetic, which is a sixth of the rule's time in the cloud.
