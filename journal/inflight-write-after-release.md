# A frozen box's write outlasted a release

**How it showed.** A box froze in mid-write and was replaced and released. Its enable then landed on a timer of 0, and the roof stayed at 0
W.

**Cause.** No process can check its leave and send in one step, and a release puts the timers back.

**Fix.** A box whose leave has run out by the end of a write looks at once, and if the timers are no longer an agent's, again half a second later. If a control is in force without an agent's
timer, and differs from what the probe found in that write alone, it puts that back. So it sends a second write only where its first would
never end.

At first it always waited before it looked. On a Fronius that look restarted the timers, so a command outlived its last write by 0.6 s
too long; the drill `agents-twins` showed it. A write that lands while the timers are being put back is now the releasing box's to catch,
which checks each control twice.

**Test.** `tests/agent/test_handing_back.py`: `test_a_frozen_boxs_write_that_lands_after_a_release_does_not_last`, and the two below it.

**Still open: that is two writes, and one is promised.** An enable that lands on a timer of 0 never ends, so somebody must write again, or the
enable must meet a timer. Each way breaks something:

| way | what it breaks |
|---|---|
| nobody writes | a command outlives its controller for good |
| the replacement writes | a watching box writes nothing. It cannot tell the write from an installer's, and may be switched off |
| a release leaves the timers set | every timer is put back. An installer's later limit would lapse |
| the timer travels in the enable's request | no setting is written while it drives, since it may be in flash. Model 124 has read-only points between the two, so no request can hold both |
| the thawed box writes | one write at most |

The last does harm least often: only after a late write that would never end. These were weighed on paper, and only the first and last were run.

Also open: a box that is killed within that half second, or a Modbus gateway that holds the write for longer, leaves the control on. Both
this and the second write are expected failures in the same test file. So is a late enable of a power limit at 100%: it limits nothing, so it
is left on, although a release promises every enable as it was found.
