# Polled output credit

**Seen.** A late rule was "short of capacity" while its command waited out a dead time.

**Cause.** A group whose commands were at the limit was called short, without asking whether the limit would do.

**Fix.** That shortcut needs outputs that have arrived. Fairness keeps the credit, since inverters on different beats cannot follow a moving ratio together, but it now ends at the command. Without rounding there, hardware seed 700032 was unfair by half a watt.

**Why fairness keeps it.** Take two inverters that are polled every 10 s, 5 s apart. Each can pass the other by 0.04 of ratio at its poll, so together they can follow 0.08 in 10 s. A drift of 0.009 pu in 10 s is no shock,
and on wires where a ratio of 1 gives 0.03 pu, promise 2 asks for 0.3 in that time. No design keeps both by the outputs alone. The credit is no more than was commanded within one poll and dead time, so it is nothing while the commands stand still.

**Test.** `test_a_command_that_has_not_arrived_makes_no_shortage`.
