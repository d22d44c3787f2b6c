# A controller that restarted in a silence began its fallback anew

**How it showed.** Once the audit gave a restart [only an excuse](fallback-settles-anew.md), a crash of 0.2 s in a silent zone of 20 broke fallback in all 12 cases tried. In two, a battery also left its limit.

**Cause.** It held the command that it found for 5 s, and then dropped to a curve that had started from nothing, with 14 s more to follow it.

**Fix.** If it has heard nothing 2 s after its start, the command that it holds becomes its fallback's state, and it counts as settled until the weather moves. Those 12 now keep every promise. So do 12 crashes of 1.2 s, but for one in which nobody is running.

**Cost.** If the silence began only with the restart, it keeps its group's last ratio where it would have eased to its curve.

**Still open.** After a longer crash there is no command to go on from. To stay neutral until its bus is pressed would keep the promise, but would cost a silent zone its curve after every power cut. That was not tried.

**Tests.** `tests/control/test_restarts_in_silence.py`.
