# A pilot on overloaded cores broke the ramp and the rating

## How it showed
Four times "ramp after restart", a register past its rating for 20 s and another for 1 s, and a release that did not finish.

## Causes
| in the record | cause | fix |
|---|---|---|
| Three first commands equal the output of 0.8, 1.4 and 1.7 s before. | A reading counted as fresh from when its answer came, however long that was held up. | It counts from when it was asked for, plus what the quickest of the last ten took. |
| One first command is the old lease's set-point plus one step. | The trace took the lease from the driver, whose thread had just begun the next. No such command is written. | The trace takes the controller's lease. |
| "VarSet reads -399 after -3992 was written", after 10 s without a reading. That change of scale factors makes the limit 1000%. | A read-back that came late ended the attempts. The control was switched off, but the value stayed until the next command, after a rest. | A value that reads a power of ten too large is written once more, without its enable. |
| Those 10 s began about when that inverter was due to drop its connection. The plant was under 1 s behind. | Probably this, which a test shows: a connection that was made for a patient read kept its 10 s timeout for good. | It is closed after 40 quick answers in a row. |
| The release. | Agents had no reading for about 11 s of the 15 s that the rig allows. Each answered "try again", and 24 of 32 had handed back when the rig stopped them. | None but the row above: no answer was wrong. |

The rig does not note which inverter was past its rating, so the 20 s were matched by their times alone, and the 1 s not at all. It also counts on
while the control is off, and after its own next change of scale has clipped the value.

Tests: `tests/agent/test_held_up.py`.

## What is left
Modbus has no write that holds only if a scale factor does. A magnified value is in force until its read-back, or until its timer fires.
That is a strict expected failure.

## Wrong guesses
Counting a reading's age from when it was asked for, alone, would keep a box from ever taking over an inverter that answers in 0.2 s.
I first took the 20 s for the one log line that says 1000%, but that agent wrote again within 8 s.
