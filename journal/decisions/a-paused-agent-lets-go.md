# A paused agent lets go

**Problem.** A paused agent wrote 0 var at each poll, which outranks the inverter's own curve. On a street of three roofs, the far end stood at 1.065 pu under a pause, and at 1.050 with no agent.

**Chosen.** The driver switches its controls off once its last write was neutral, and the installer's curve goes back enabled even where it overrides commands. The far end is now at 1.0497 pu and -1,481 var either way.

| question | choice | why |
|---|---|---|
| Who lets go, controller or driver? | The driver. | Only it knows whether caps hold a rating, and whether a job has been ramped back to. It also needs a fresh set-point to tell a pause from a stalled loop. |
| Does it keep its lease? | Yes, until the order ends. | Without one it answers no change as in force, and a cut that is given in the pause would count as a takeover and skip the ramp. |
| And then? | It takes a new lease. | Its controls have lapsed, so a replacement may have cut or released it meanwhile. A deaf box therefore stays on its own curve after a timed pause. |
| A box that starts under a pause | It writes nothing. | To ramp the curve's vars to 0 and then let go would only dip the street's help. |

**Not let go: a device that is cut.** A cut bounds the vars too, and no cap does. IEEE 1547's curve gives half of the vars at 1.05 pu, which passes any cut below that. To take the vars only once the reading is past the cut would pass it for a poll and a lag each time.
The installer's curve could be scaled, but only where it is writable, and at a write to flash for each pause. So such a device still holds its vars at 0, which is a known issue.

**Tests.** `tests/agent/test_letting_go.py`, and on real processes `test_commands.py`.
