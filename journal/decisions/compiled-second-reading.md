# Trying to break the compiled code

Somebody who had not written it compared it with the NumPy code, and fed it what no test had. Times are from a shared machine.

## What went past an array's end

With `NUMBA_BOUNDSCHECK=1`, 2,217 tests passed, and so did frames with random bytes and measurements with wild values. What failed came from callers.

| input | what happened | now |
|---|---|---|
| a clock, or a `hop_s`, `least_hop_s`, `lag_s`, `poll_s` or `dead_s`, that is no number | the plan's horizon became the least integer, and a claim used it as a knot | refused |
| a rule with more senders than frames | digests were stamped past the frames' end | refused |
| a `Delivery` that points past its rows or frames | read and written there | refused |
| a record with fewer devices than its scenario, or one narrow column | the audit read past the rows | refused |

The first was found by fuzzing, and the others by reading. Each check stands where the value comes in, since a check at each index would end the vectorizing.

## Wrong without a sign

- A rule's `View` copied a field only when asked. One that the rule had kept then showed a later tick. It is now filled if it outlives its step.
- A rule's `lanes.settings` had become read-only in a batch without relays. Only `corridor` now shares them.
- Kept machine code ran with a flipped bit: 3.7 became -3.7. Each file now has a CRC.

## Where the answers differ from NumPy's

The same: six other rules on two seeds, orders, fleets of 0 to 129 devices with and without a channel, `storm:600`, the IEEE 123 with members, `--parts`, `compare`, `hosting`, `validate`, `replay`, `check` on released records,
and restarts, pauses and growth at random rows. A killed `simulate` went on to the same summary. The 16 prints are also the same for a generic processor. With the lowest versions allowed two of them differ, and just so for the NumPy code.

- **The IEEE 8500 on `fsk150` parts ways after 25 s and 186,000 deliveries.** A radio tried 0.4 ms after the last carrier in its range had ended. The event loop lets it send, which is right. The NumPy code, which took tries in steps of a frame's length, did not.
- Frames whose levels do not fade, which no controller sends, leave another plan.
- Some readings that no inverter gives, such as an infinite `cmd_kw`, lead to other commands. Making `Hurry` drop an infinite gap was tried and taken out: it already recovers in one tick.

## First use

| with an empty cache | s |
|---|---|
| `simulate small` on one core | 78 |
| `run small --channel fsk150` on three cores, until it begins | 57 |
| an agent on one core, after two starts that were ended 5 s in | 85, with 350 MB for it and its child together |

Nothing compiled once that run had begun. The first and the last said nothing for all that time, and a service's signal handler only set a flag that nobody read until then. Both now say that they compile, and a signal ends them at once.

Old machine code is never deleted. Deleting by age was rejected: a host that has run for months has not read its files, and its next start would have to compile.
