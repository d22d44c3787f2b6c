# A cloud passed for an obeyed limit

**How it showed.** A tester of the agents engaged a GEN24 while the sun faded. A later cut to 1.5 kW was called in force under a cloud, and the roof then gave 4.5 kW for 33 s.

**Cause.** The probe lowers the limit without an edge, and took a falling output for obedience. It also took any move after the lapse for the return, even one further down. So it never learned that this inverter needs an edge.

**Fix.** It now enables the low limit anew, and then raises it without an edge. No weather can lift the output over a limit that is latched. After the lapse the output must rise.
Asking the output to dwell at the limit was not built: a cloud can dwell too.

**Cost.** A roof's probe takes two more steps of its output, and one more off and on. It is refused if the sun falls by over 4% of the rating meanwhile, and says so.

**An `engage` in an outage killed the agent,** for the same tester. The probe's discovery failed after emptying the map, and the next poll used the earlier one. A discovery now forgets that first.

**Tests.** `tests/agent/test_probe_upsets.py`.
