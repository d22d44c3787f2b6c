# One last check on an agent's writes

**Problem.** The ramp was applied in the middle of `ControlValues.of`, and bounds came both before and after it. Each bound after it could undo the ramp, and each one before it moved the ramp's start. Nothing there knew of a pause. Real agents beside model inverters showed it:

| with a ramp of 500 W a poll | before | after |
|---|---|---|
| largest step of a 5 kW battery's first cut to 15%, on `WSet` and on model 124 | 4,101 W | 502 W |
| first command of a battery that gives 5 kW under an ordered reserve | 0 W | 4,610 W |
| export of a paused, cut battery whose job has ended | 4,000 W | 0 W |

The comment said that a first command ramps from the output "unless that is past a cut". That was meant for a takeover. But the control of power is also off on every idle battery, so each first cut counted as one.

**Chosen.** Roof and battery each work out what they want, and `last_check.py` then has the last word. It knows the command in force or else the output, one step of the ramp, whether an order keeps the device idle, and the rating that binds *already*.
A new rating binds only once a write is inside it. A span of model 124 is judged by how far it forces the output, not by how far its edges move.

| other way | why not |
|---|---|
| Start from the output within the old scale, in the one place | It mends the first row alone. A roof's limit had the same step, and so had a job above a listed rating. |
| Let the ramp outrank a cut at a takeover too | That writes values past an acknowledged cut. Both are promised, and the cut is the one that a crew relies on. |
| Ramp a roof's limit up when its cut is eased | Its caps would have to be lifted under a limit, which costs 15 s and could lift an export limit. A raise forces nothing, so the roof returns at its own pace. |

**What else changed.** A roof's limit now ramps into a cut, and its caps are written only once it is there. The limit counts from `WMax`, so it is written again at once: a poll later, the roof had dipped by 1 kW. A span opens along the ramp when its cut is eased. On `WSet`, a cut that is eased gives a hidden job nothing back, and a pause ramps it to 0.
A roof that takes a limit only when enabled anew still gets one limit, since each step would free it.

**What a random walk found.** 3,000 seeds of requests, orders and jobs for each kind of control found two more steps, which no case had. A cut zeroed the job that a command stood for past the ceiling, which dropped 3.1 kW at once.
And a free job inside a span left the ramp's start a poll old, which moved 0.86 kW. The suite runs the first 150 seeds.

**Cost.** A roof's cut is acknowledged later by its ramp. On model 124, a reversal waits for an output that lags.

**Test.** `tests/agent/test_last_check.py`.
