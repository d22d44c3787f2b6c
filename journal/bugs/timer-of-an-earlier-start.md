# A start did not know the timer of the one before

**How it showed.** A test of the agents lowered `revert_s` on a box whose Fronius battery was discharging. The new start took that command for another client's and kept it alive by polling:
the charge passed its floor, and `release` was acknowledged with the command in force. Raising `poll_s`, and with it `revert_s`, disengaged every box, so that its cut was no longer in force.

**Cause.** An agent's command was known only by the `revert_s` of the present file.

**Fix.** The record notes the timer that the probe set, and a command under either timer is an agent's. Every silence lasts for the longer; at first only a release's did, and a test of the fix showed a start that could not write, and so renewed the command for good. Once no command is in force, a start writes its own timer,
and stores that before it commands. A record of an earlier release has no such note: there a timer that all controls share, and that the probe did not find, is taken for the probe's.

| option | |
|---|---|
| Take any shared timer for an agent's | It would switch off another client that commands vars and power. |
| Go on with the probed timer | It may be too short for the new `poll_s`. |
| Disengage, and say why | The cut would be lifted at each such restart. |

**Cost.** One write of each timer. That the new one fires is not probed; an inverter that does not keep it is disengaged.

**The probe's own long timer.** The same test killed a box just after its probe had set 35 s and enabled vars. Those were still ramping to 0, and a start knows that timer only with a value of 0, so the command stayed for good.
The probe now comes to 0 before it sets that timer.

**Tests.** `tests/agent/test_later_starts.py`.
