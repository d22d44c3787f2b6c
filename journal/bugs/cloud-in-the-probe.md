# A cloud passed for an obeyed limit

**How it showed.** A test of the agents engaged a GEN24 while the sun faded. A later cut to 1.5 kW was called in force under a cloud, and the roof then gave 4.5 kW for 33 s.

**Cause.** The probe lowers the limit without an edge, and took a falling output for obedience. It also took any move after the lapse for the return, even one further down. So it never learned that this inverter needs an edge.

**Fix.** It now enables the low limit anew, and then raises it without an edge. No weather can lift the output over a limit that is latched. After the lapse the output must rise.
Asking the output to dwell at the limit was not built: a cloud can dwell too.

**Cost.** A roof's probe takes two more steps of its output, and one more off and on. It is refused if the sun falls by over 4% of the rating meanwhile, and says so.

**A test of that fix found more.**

| fault | fix |
|---|---|
| The probe's own off frees the output, which needs seconds to come back. A cloud that passed just then looked like the rise. | The output settles for six times `lag_s` before the limit is raised. In all, a roof's probe takes about 25 s longer. |
| The fix refused a roof on its own volt-watt curve, which could not rise over the trial. | The latched limit is a step below the present output, and is raised only to that. |
| A GEN24 under a deep cut was refused: its output was still falling to the cut, so it never counted as unmoved. | The wait for a move begins anew at each move, and the wait for an answer at the edge. |
| A `revert_s` of 30 or more was refused, as one hold must outlast it. | The wait is longer by `revert_s`. |
| Each new limit of a cut GEN24 lifted the cut. With answers of 40 ms it was past it for 55 s of 120. | Under a cut it keeps one limit, which fits any vars. It was then past it for none. |

The last costs that roof's curtailment, which is an expected failure: safety comes before voltage. Writing the value before the off would only halve the gap, and no one request can hold both the off and the on.

**A roof that is merely listed below its nameplate** was at first left to curtail, as it otherwise never can. Reading that fix showed the same off and on, five times in the test's three commands, each of which frees it from its listed rating.
It now keeps one limit too, if its nameplate would let it pass that rating at any vars. That costs all its curtailment, which is an expected failure, and up to a tenth of its listed kVA in full sun, as room for vars.
The limit is also worked out for no vars: a roof whose kW alone is listed lower needs none at full vars.

**A test of those fixes found more again.**

| fault | fix |
|---|---|
| Under a cloud no rise came, so the probe tried an edge, and took the sun's return for proof. A healthy roof then never curtailed under a cut. | No edge is tried while the output is below both the old limit and the new, or once none was needed. A long cloud gives a refusal. One that rests just at the limit can still teach it, which is an expected failure. |
| On weak wires the trial's injected vars kept a roof falling along its volt-watt curve, so it was refused. | The rise is shown with absorbed vars. |
| A cut that met a curtailment was acknowledged while the limit still climbed to it, with an edge at each poll. | It counts as written only after the climb, so its answer comes that much later. One write would break the ramp. |
| A further cut lifts the earlier one for a moment, and so does each trim for a meter that reads high. | See `edges-for-a-trim.md`: the trims are mended, and the further cut cannot be. |

**An `engage` in an outage killed the agent,** in the same test. The probe's discovery failed after emptying the map, and the next poll used the earlier one. A discovery now forgets that first.

**Tests.** `tests/agent/test_probe_upsets.py`.
