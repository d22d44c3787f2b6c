# A limit outlives its box

**The first design was [undone](#why-it-was-undone) before its release. [The second](#the-second-design) is in force.**

**Problem.** A box held an export limit only by a command with a revert timer. So a dead box's roof gave all that it could. And since such a command may lift the home's own export limit, a box by default followed no limit but 0.

| option | verdict |
|---|---|
| Every limit in `WMax` | One every 5 minutes is 105,000 writes to flash a year. And a box that dies would leave a limit of 5 minutes in force for good |
| The reversion value of model 704 | Not built. Model 123 has none, and it is the same control that may lift the home's own limit |
| The standing limit in `WMax`, whatever else is in force | A utility's standing limit is its lowest. Every higher one would be ignored |
| **`WMax` holds the limit that has no end, or a higher one while that is in force** | Taken |

`WMax` is a setting, so it lifts nothing. `VAMax` stays, and no percentage of vars counts from `WMax`, so the agent's vars are as before.

- **Wear.** Limits may spend 12 of the 24 spare writes. After that a `WMax` that is too low goes back to the rating's, and commands alone hold the limit, as before. Sharing all 24 would have let a stream of limits take the caps from derates.
- **A slip.** At first that held by default too, where no command can. A tester raised a limit from 43% to 45% with the writes spent, and the roof gave all that it could. There a rise may now spend up to 18, and after that `WMax` stays too low until a write has been regained.
- **The ramp.** A command ramps the output down first, and then `WMax` is written. By default that command begins only below what the roof gives by itself, and only once the witnesses have stored the limit, so it lasts seconds. A rise cannot be ramped by default, as for a derate.
- **A lost disk.** The record keeps the share of the limits that have no end, which rarely changes. A start keeps to that until its neighbors have told their orders. Otherwise each lost disk would lift the limit for seconds, at two writes. The share in force is not kept, since that would be a write to the witnesses every 5 minutes.

## Measured

Four real boxes with default settings, two of them engaged, on a mock of each series. The sun gave 5,400 W.

| step | output of each, W |
|---|---|
| a standing limit of 30% | 1,800 |
| 60% for 15 s, and after it | 3,600 and 1,800 |
| one box killed, 12 s later | 1,800 |
| started on an empty disk | 1,800, with no write of `WMax` |
| resumed | 5,400 |

## Left open

A roof without stored power limits, and a limit that has an end and is below the stored one, are still held by commands alone. By default they are not held at all, and the answer names the roof.
Simulated inverters store no limit, so a dead controller's roof is free there.

## Why it was undone

Two testers found five bugs in it within 25 minutes, all in plain use or with one fault. Two were mended, and three were open.

| find | state |
|---|---|
| With the writes spent, a higher limit [freed the roof](../bugs/a-higher-limit-freed-the-roof.md) | mended |
| With a witness down, a roof [stayed at the standing limit](../bugs/a-stored-limit-needed-witnesses-to-end.md) | mended in part |
| By default, falling limits 5 to 8 s apart dropped the command that held the one before: 4,200 W under a limit of 900 W | open. Keep the earlier `due_kw` while the next cap is not ready |
| A command is a share of `WMax`, so a rise of `WMax` moved the output by +3,026 W and then -2,650 W, at a ramp of 200 W/s | open. Write the command for the new `WMax` first, as `rising_caps` does |
| By default, the writes are spent after 12 controls, an hour of a utility's schedule. Then no lower limit is followed, and the standing one does not come back | open, and a fault of the design |

The old bug is a limit that is not followed, which the answer now says, with exit code 3. The new ones were commands past the ramp, and limits that were said to hold and did not. Safety comes first, so the change went.

A next attempt should not let timed limits move `WMax` at all by default, and needs a model of the inverter's output under seeded streams of limits before any box runs it. Reverting "Take back the export limit in WMax" restores the code and its tests.

## The second design

**Who owns what.** `WMax` holds the rating and the limit that has no end. `WMaxLimPct` holds whatever has an end, and leads the output to and from `WMax`. No write of either may let the output move by more than a step. `agent/power_cap.py` decides each value of `WMax`, with no I/O.

| the first design's bug | now |
|---|---|
| A higher limit freed the roof | By default a limit with an end never raises `WMax`, and no rise passes the limit in force |
| Spent writes kept the standing limit from coming back | By default it never leaves. Elsewhere a command holds it meanwhile |
| Falling limits dropped the command in between | The ramp down no longer waits for a note, so it has no gap |
| A write of `WMax` moved the command | The two go in consecutive requests, the falling one first. No request can write both, so a dip of one request is left |
| A witness that was down held the roof low | Where a command is safe, `WMax` goes to the installer's value after 5 s, which needs no note. By default it stays, and `problem` says so |

The record has no new field. `WMax` itself remembers the limit: a start does not raise it until its neighbors have told their orders.

### How `WMax` rises

| option | verdict |
|---|---|
| In one write | The old bug: 3 kW at once, at a ramp of 0.5 kW/s |
| Under a command that then leads the output up | Taken with `inverter.no_export_limit`. Without it, the command would pass the home's own limit on its way |
| By stairs of one step, until it has not bound the output for three lags | Taken by default. Each stair is a write to flash and a note to the witnesses, so a rise takes about twice its ramp time or more |
| With `VAMax` holding the output while `WMax` moves, so that nothing dips | Not built. It binds the vars meanwhile, and costs two more writes |
| The inverter's own rate of rise, `WGra` or `WRmp` | Not built. No mock has it, so nothing could test it |

A derate's stairs count as one write. A limit's count as three. At first each counted, and on real boxes one resume then left no write for the next limit. At worst, with a new limit without an end every 5 minutes, there is one fall and one flight in 4 hours: 11,000 writes a year with four stairs, and 22,000 with nine. A slow ramp made far more, so the other stairs now have [an allowance of their own](../bugs/stairs-wore-the-flash-without-bound.md).

### A higher limit that has an end

| option | verdict |
|---|---|
| By default, follow it in `WMax` while writes last | By arithmetic, 17,000 writes a year under a schedule that varies, with five stairs to a rise. And a dead box would leave that limit for good |
| By default, stay at the stored limit | Taken. It costs sun that the utility has allowed, so the answer names the roof. A stored 0 [is the exception](../bugs/a-standing-limit-of-0-kept-a-roof-dark.md) |
| Where a command is safe, raise `WMax` to each such limit | A write and a dip every 5 minutes |
| There, raise it to the rating once | Taken. A box that dies meanwhile leaves no limit, as before. Only model 704's reversion value could mend that |

### A wrong guess

The model in `tests/agent/test_power_cap.py` passed, and the bench still found two steps in one poll: a command ended, and a stair followed 7 ms later. A stair now waits two polls after any command.

And an inverter that refused the write was ramped down again after each refusal, since that was forgotten as soon as the output had risen.

### Measured

One run of four real boxes beside mocks of both series, with a ramp of 500 W/s, which allows 1,000 W in 2 s. They were engaged, and one was derated, under fdd8c023, and then upgraded.

| step | by default: s, most W in 2 s, writes | with `no_export_limit` |
|---|---|---|
| a standing limit of 30%, from 5,400 to 1,800 W | 9, 980, 1 | 9, 979, 1 |
| 60% for 20 s | stays at 1,800 W | 8, 969, 1 |
| the box killed, and then started, the default one on an empty disk | stays, no write | stays, no write |
| resumed | 17, 501, 9 | at most 17, 994, 1 |
| a derating to half ended | 16, 500, 11 | 9, 976, 5 |

The writes of a derating include `VAMax` and the curve.

## What was not mended

These were weighed again, and nothing was built.

| issue | what a next attempt needs |
|---|---|
| A cut without caps lapses with its box | A limit with no revert timer would hold a Fronius's. But the timers are the lease between twins, and the value that stays could be a spill's |
| A held `WSet` stands for a program that has ended | [Two remedies failed](../bugs/bug-agent-job-held-at-a-bound.md). A battery's `WMaxLimPct` is a bound, so it could hold a discharge back and force nothing. It needs a probe of its own, so each engaged battery would have to be engaged again, and on a hybrid it binds the panels too |
