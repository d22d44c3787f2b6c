# Restarts and stalls that are too short to notice

**Problem.** The independent check broke fairness in its full-size drill three times out of three, on an idle machine, after
passing on a busy one. The drill of 210 kills did too, in 212 group-ticks. Both had passed earlier because a busy machine restarts a
host slowly.

**A restart within half a second.** The new controllers knew no plan and commanded neutral until their first frame, up to 0.2 from
their group for about a second. The audit saw no gap in their reports, so no change of members.

| option | verdict |
|---|---|
| Store the plan | Rejected: a write every few seconds, on flash. |
| Ask the neighbors at once | Rejected: a cold start of 11,400 would ask too, and the answer still takes up to 0.8 s. |
| Hold the command that the inverter echoes, until a plan is heard or 1.8 s have passed | Chosen. The guards still apply to it. |

The audit now also counts a new epoch as a change of members. That is what the promise says, but it excuses the symptom, so the
independent judge was left without it and tests the hold itself.

**A stall taken for a slow radio.** After a host is frozen, its backlog arrives over several ticks, and every frame in it is old.
Two batches of such frames lengthened the horizon from 6 to 21 s. The cloud's trend was then carried far past its end, the zone
overshot from 0.45 to 0.98, and it let go too steeply to stay fair. The first fix ignored a backlog in one tick only. Now a tick
counts one flight, its youngest, and three slow batches running are needed.

That did not end the overshoot, and the drill still broke fairness in one run of three.

**A freeze counted twice.** The record of that run showed the corners of one zone's plan 1.3 s apart. A thawed host can answer an old
measurement first. Its controllers then took the lost time from their neighbors, and again from the gap in their measurements a tick
later. A stall of under 30 s is now believed from the host's clock at once, and set against the gap when that shows. I found this by
reading the code, and tested it on the time-keeping alone.

My three drills then kept every promise, and the independent check broke fairness in one of its three. In one that I
plotted, the corners were still about 0.7 s apart, a zone overshot to 0.8 (1.0 before), and one claim arrived late. **So part of the
cause remains.** My guess that restarted controllers mistake the plan for a trend was wrong or unprovable: crashes and pauses in
virtual time cause no overshoot at all, so the cause is in the real-time path. The clock's tolerance of 0.15 s adds up over hops, and
is where I would look next.
