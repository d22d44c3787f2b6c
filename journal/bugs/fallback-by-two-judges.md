# Fallback, by two judges

**Seen.** In `j1-lost` and `ieee8500-lost` the independent check found breaches of fallback, and the audit none. The audit was right.

**Pushes.** All six of a run of `j1-lost` were commands that came a tick late, in the row that first shows 2.0 s of silence. They answer the tick before, at 1.9 s, and the next
command let go. The check had paired the latest line of the radio's log with an older command. It now takes the command's age off.

That left 3 devices in a run of `ieee8500-lost`, whose hosts were up to 1.7 s behind. A host dates a frame by the tick that it is working on, so battery10's log said 2.2 s
when 1.9 s had passed. Both judges now take off how late the host was when it last heard. The audit would have called that broken in a run that stalled only once
(`test_silence_counts_from_when_a_host_that_was_behind_really_heard`).

**Swings.** In a simulation of `ieee8500-lost`, solar274 had held a ratio of 0.12 for 20 s when its neighbors lifted its bus to 1.0 pu. To go on would have pushed it away, so it let go, once.
The check knew no forced move. It now allows a move to 0 there, and one toward the band while the device's own bus is out. It also took a new rating for a swing. With that, the 200 ticks of swings in the real `ieee8500-lost` are gone too.

That alone let a device pass that hunted between the two, each move forced by the last. So a move there and back counts while nothing else moves.

**Tests.** Those that use `fallback_after` in `tests/independent/test_doctored.py`.

**Wrong guess.** That the faults alone would show it in virtual time. No command is late there, and J1 had no swing.
