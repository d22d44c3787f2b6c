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

My three drills then kept every promise, and the independent check broke fairness in one of its three. The corners were still about 0.7 s apart.
I guessed that restarted controllers mistake the plan for a trend, and then that the clock's tolerance adds up over hops. Both were wrong.

**Time belonged to each row.** The drill installs devices while a host is frozen. The new row started from the present clock and an old tick,
took the next gap for sleep, and ran 2 s ahead. Zone time is a maximum, so its zone followed. The patch above had taught old rows to set a stall
against a gap, and a new row had no stall to set.

| option | verdict |
|---|---|
| Give a new row its neighbor row's memory | A third special case on the same code. |
| Trust a monotonic clock alone | Never runs ahead, but misses a suspended machine, which would wake with an old plan. |
| **One time for the host. Sleep is a measurement that seems earlier than all before it** | Chosen. Measurements can be late but never early, so no backlog can look like sleep, and nothing has to be set against anything. |

A scripted `clock` event now reaches a controller when it next starts, since a host process reads the wall clock only then.

**The hold was too short.** Heartbeats are 8 s apart, and the beacons that fill the gaps do not know to speak when they have restarted too. After
1.8 s a controller with no plan dropped to 0. It now holds for up to 5 s, and the rule is told, so that it asks. Asking had been rejected for the sake
of the cold start, but a cold start has no command in force, so it does not ask. Alone, a controller keeps holding only while that pushes its
bus toward 1.0 pu, as the fallback promise demands.

That still failed when a whole zone restarted at once: there was nobody to ask, and all dropped together after 5 s. So the rule is also told the ratio
that each held command stands for, to begin a plan from.
