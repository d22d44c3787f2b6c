# A derating during a pause drops the vars of an inverter's own curve

**Found by** the known issues.

**Cause.** On hosts, a new rating reaches the inverter with a set-point. A paused controller's set-point is neutral, so it ramps the vars of the inverter's own curve toward 0 until the rating has been taken.

**Tried, and not kept.** The set-point kept the vars that the curve had last given, inside the new rating. One run of the test's scenario each:

| | highest voltage | bus-ticks over 1.05 pu | audit |
|---|---|---|---|
| as it is | 1.056 pu | 318 | more time out of band |
| keeping the curve's vars | 1.046 pu | 0 | order not obeyed: its command is not neutral |

That trades harm for a command under a pause, which crews rely on. A mend must carry the rating with no set-point.

**Fix.** While an idle inverter is on its own settings, and those are a ramp's step inside the new rating, the SET carries `position = STAY`. The inverter then commits the version and takes no set-point.
Only steppers read `position` before, so an earlier grid process takes that command as an ordinary SET. A new action would have left the change waiting for ever there.

| the test's scenario | bus-ticks over 1.05 pu, for a rating times 0.95, 0.5, 0.1 and 1.05 |
|---|---|
| before | 318, 10, 10, 94 |
| no command until the copies are made, then an ordinary SET | 0, 0, 10, 94 |
| `STAY` | 0, 0, 10, 0 |

**A slip.** At first a late `STAY` was taken as an ordinary SET if the curve's vars had grown by over a step meanwhile. That put a command under the pause in 3 of 120 runs. It is now refused, and the next tick tries again.

**Measured.** 120 seeded streets with a pause, three changes of rating, crashes, and late commands in half of them. Both versions acknowledged 1,798 of 1,800 changes, after 861 and 912 answers of "try again". "Order not obeyed" fell from 7 runs to 2, and those 2 fail without the fix too.
One run of both has "wrong curve", which is not traced.

**Left.** Where the curve's vars are outside the new rating, or within a step of it, the controller still takes over and ramps them toward 0 until the rating is taken. Just after a restart, the first such command can exceed the last vars of the curve, which the audit calls "order not obeyed".

**Tests.** `orders/test_ratings_in_a_pause.py`, and `grid/test_own_settings.py::test_a_rating_that_needs_no_set_point_never_takes_over_and_waits_if_the_vars_have_grown`.
