# A held answer outlasted what it said

**How it showed.** Agent schedule 2000836: a replaced box thawed after 8 s and acknowledged a cut as in force. Its command had lapsed.

**Cause.** An acknowledgment that waited for the roll call was let go as soon as the box was no longer current, as after any freeze.

**Fix.** A box that is not current acknowledges nothing. The client is told to try again.

A second reading of that fix found three more, each then shown in virtual time.

| fault | fix |
|---|---|
| An answer is held for up to 3 s, and a command can lapse in less. If the box was not replaced, or never froze, and its driver still waited for the inverter, the cut was called in force at 0.8 of the rating, for 0.5. | An answer from before the last tick at which the command may have lapsed becomes "try again". Until then only a new lease did that. |
| The answer to `engage` waits in a second place, for the probe. A box that froze there said "engaged" of an inverter that its replacement had released. | Those answers too leave only while the box is current. |
| A refusal was never held. In a pair, a replacement refused a raise within its first 10 s, and the earlier box, beside an old disk, carried out a late repeat of it. | A refusal waits as an acknowledgment does. |

**Cost.** A box with a single neighbor gives no refusal for 10 s after a restart, and one with three holds it for up to 3 s after a neighbor's death.

**Tests.** `tests/durable/test_held_answers.py`, and that seed in `tests/durable/test_agents.py`. The schedules' stand-in driver now forgets a command that may have lapsed, as the real one does.
