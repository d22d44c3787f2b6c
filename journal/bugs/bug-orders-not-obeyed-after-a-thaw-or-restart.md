# An order was not obeyed after a thaw or a quick restart

**Found by** fresh seeds of the outside check's `generate_safety.py`, as `order not obeyed`. We took the four for one bug, of a fault in mid-ramp. They are three.

| seeds | how it showed | cause | fix |
|---|---|---|---|
| 501403, 502100 | A controller that was frozen when it was opted out commanded for 7 s more after its thaw | Only under a rule with no radio did a thaw ask the hosts. The others waited for a digest to differ | Every thaw asks |
| 420033 | After a crash of 0.1 s in mid-ramp, 0.2 kW stood for 1.4 s | A first command is eased to within a step of the lagging output. The clip to the controller's reach came next, and under an order that is 0, so it undid the easing. No command fitted until the output was within 0.0001 kW | A row that only an order idles is eased again after that clip, and before the guard of its charge |
| 500108 | After such a crash, a set-point of 0.13 kW stood until it expired, while the re-entering inverter gave nothing | No command is within a step of both the set-point and the output | See below |
| 701257 | The same, with 2.3 kvar that had faded | The same | An idled start that has sent nothing but neutral sends that at once, where the output is within a step of it |
| 700694 | After such a crash, a battery beside a job left 0.15 kW standing under a reserve | Beside a job no first command far from 0 is safe, so it rightly waits for the expiry. The audit allows any start 3 s, but saw this one only at its first command | It takes the start from the scenario's event, as its check of the ramp does |

**Wrong guess.** The record's epoch rises only with the first accepted command, so the second looked like a slow recovery of the record.

**At first not chosen** for the third: to command neutral at once, as the output is. A controller cannot always tell that an earlier command of its start was taken, and the jump would then pass the ramp.
But it can tell that it has sent no other, and repeating neutral is safe whichever copy arrives first. A roof's kW and a battery beside a job still wait for the expiry, since their output is only an estimate.
On 59 fresh seeds of the same generator, `order not obeyed` fell from one seed to none, safety held in all, and every other count of breaches was the same.

**Cost.** One round of questions among the hosts at each thaw of a simulated controller.

**Tests.** `test_a_controller_that_thaws_fetches_the_opt_out_that_it_missed_though_its_rule_has_a_radio`, `test_a_quick_restart_goes_on_ramping_down_though_its_output_lags`, and the expected failure after that.

**A later attempt for a roof (K30), not kept.** Where the sun is within a step of 0, no curtailment can hold more than that back, so an idled start commanded 0 kW at once. A curtailment of 3.6 kW then ended 0.3 s after the crash, where it had stood for 2 s.
But with the sun back 0.3 to 1 s after the crash, the audit found safety broken in 4 of 9 runs with quick inverters. To wait in the dark holds nothing back. `orders/test_restart_in_the_dark.py` is the expected failure.
