# The schedule's check took a slow look for a late one

**Found by** a developer: `schedule_drill.py` called "started" untrue in 3 of 6 runs on busy cores.

**How it showed.** Twelve controls began while a host was frozen, and the check failed. A second watcher, which asked each host by itself, saw each limit in force 0.4 to 3.3 s before each of the 16 responses. So the gateway was right.

**Cause.** One look asked all hosts, and waited 5 s for the frozen one. The others had answered at its start, before the limit. It was the only look near the response, and counted against it.

**Fix.** The drill watches each host by itself, so quick looks go on beside a frozen host. A response is judged if such a look lies in the 3.5 s after it. The evidence that can clear it is unchanged.

**Test.** `independent/test_schedules.py`: a slow look neither refutes nor excuses.

## It also judged a look by later changes

Seed 9203 then failed. A limit began 0.3 s early, which is allowed, and the server replaced its whole schedule 0.1 s after the look. The check allows the shares of the next 3.5 s, but took them from the new schedule.
It now takes them from the schedule as it was at the look. That no longer allows a share which the server had yet to publish. The same file tests both.
