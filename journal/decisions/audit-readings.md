# Where the promises needed a reading

The audit may give no false "kept" and no false "broken". Most of the promises translate directly. This file has the
places where the text allows two readings or asks what no design can do. The rule throughout: loosen only as far as
the impossibility reaches, and keep a test on each side of the line (`tests/audit`). `docs/audit.md` has the result.

Campaign seeds are named as they were drawn at the time; the controller has changed since.

## Impossible for any design, so the rule moved

**A lag never arrives.** In the reserve the table is flat in kvar, so "between the values at `u - 0.02` and `u + 0.02`"
asks for exactly `0.44 kva`. A first-order lag only approaches that, and the command cannot overshoot because it is the
rating. The same goes for solar returning to no curtailment. Four devices following one perfect ratio up through 1:

| lag | ratio's rate | unfair, read literally | with the last 2% allowed |
|---|---|---|---|
| 0.2 s | 0.01 or 0.03 a second | 0 | 0 |
| 1 s | 0.03 | 2.7 s | 0 |
| 2 s | 0.01 | 3.0 s | 0 |
| 2 s | 0.03 | 8.7 s | 0 |

(`tests/audit_runs.play`, comparing `Outputs.exact` with `Outputs.settled`.) The allowance needs the command to be on the
corner. We declined to extend it to any tail above 2%, or to a nearly empty battery leaving the reserve: a design can
wait, or overshoot a kW command that is not at its rating.

**A battery near its floor** must be able to stop if its controller dies, so it cannot give `limit` to the last
watt-hour. It counts as at its limit when it gives what it could still stop from: 2.4 s of holding, its lag and its ramp,
in its room less the 0.1% that promise 4 lets an estimate be off.

**A deadline that straddles a heal or a restart.** An island is rightly short for 40 s. The radio heals, the group now
has capacity, and the very next tick is "broken" by the letter. A restarted controller in a short group is likewise "not
at its limit" on its first tick. The obvious fix, a new 10 s for the whole group at each change, lets a flapping cut
excuse everything for ever. Instead each device has 10 s from when it joined that bus's group, and the verdict is given on
the devices that have been there longer. Those that start with the run get nothing: a spell from tick 0 can be ended in time.

**A step that reverses.** A group rightly at +2 meets a shock that throws the same bus over 1.05. The old spell has not
ended, so the first tick would be broken. Only a change of side with a shock at that bus starts a new deadline. A second
shock on the same side does not, because a design could have held on.

**Promises 2 and 5 contradict.** In a short group a device near the substation hears nothing for 2 s by bad luck. Promise 5
makes it aim by its own voltage, which is fine; promise 2 wants it at its limit. Seen on `short`: one battery of 309 at
0.972 pu dipped to 1.967. It is now excused as in fairness, unless its own bus is out of band. The excuse needs a lapse
(it has heard something, under 30 s ago), or `none` and `ieee1547` would be excused whole.

**A window narrower than noise.** The linear program has perfect knowledge. A dispatch that holds the band by less than
1.5 deviations on each side cannot be found by measuring, so it counts as none.

## Impossible, and still reported as broken

A slow radio, slow inverters and an unseen load all leave a customer out of band while capacity stood by. Calling that
"kept" would be true to the controller and false to the user. They stay broken, with a reason beside them, so that a
campaign can count them apart. The reason comes from a model of the fastest response (flood, then full ramp through the
lag), not from a threshold on crossing time: a group 36 s across can often mend a bus with the devices next to it.

Two mistakes here. A bus that was simply short of capacity also failed the fastest response, so a lazy controller was
marked "inverters"; a test caught it. And a slow drift was marked too, though it can be seen coming; now only a shock is.

## Two readings, both possible

| question | chosen | why not the other |
|---|---|---|
| When is a shock? | when its move is complete | "any window that holds it" moves every deadline 10 s later |
| "Only if the buses come back": by when? | within 20 s, or while the conflict stands | at once makes the clause empty, as verdicts start after 10 s; "ever" credits the weather |
| Which ticks count toward 0.1% of silence? | those at which fairness is due | before a flood arrives, far devices are silent and need no excuse; the other share is reported |
| What is "`u` not 0"? | 0 does not fit within 0.02 | any nonzero output made an idle zone of 10 fail at 0.6% for a few vars of droop (seed 275) |
| Is a one-way move an oscillation? | only at 20 to 40 s with everyone silent | otherwise a neighbor letting go, or falling charge, moves a sound droop |
| `v_pu` differs from the outputs | the worse counts, and the voltage is unproven | trusting either alone lets an edit hide or invent a spell silently |

## False alarms that real runs found

- A solar unit that was not yet enrolled gave 0 kW in full sun, which read as full curtailment, so its first neutral
  command broke the ramp.
- `ieee1547` "rose by 0.235" 21 s after a step. Its curtailment was fading through a few watts, and the ratio inferred
  from an output off the table jumped. Swings now use a measure that is smooth everywhere.
- A cloud cut the sun below what a lagging inverter was still curtailing. The output showed 0, and the hidden rest looked
  like pushing away (seed 290).
- A restarted grid simulator forgets its set-points, which looked like a step past the ramp.
- The crossing time was kept from before a `radio` event that slowed the links.

**A whole zone excused.** In the independent check's `drained`, hosts were killed so often that no device was ever free of an excuse. After 10 s the audit then judged them all, and blamed three that
were dead or ramping into a new rating at that very tick. It looked like a fault in the handling of unlogged requests, but those had been counted. Only the restarts' excuses are overridden now, and that record is "excused", as the check says.

## Ways to hide from the audit, closed

Leaving a group escapes fairness and "at its limit". So a controller that commands is a member even if it does not
report, and one that reports is a member after 10 s even if it does not command. One that waits for a lost record may
stay out, which at first no rule limited; "record lost" now does, and all absence is printed.
