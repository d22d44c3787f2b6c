# Polled output credit

**Seen.** A late rule was "short of capacity" while its command waited out a dead time.

**Cause.** A group whose commands were at the limit was called short, without asking whether the limit would do.

**Fix.** That shortcut needs outputs that have arrived. Fairness keeps the credit, since inverters on different beats cannot follow a moving ratio together, but it now ends at the command. Without rounding there, hardware seed 700032 was unfair by half a watt.

**Test.** `test_a_command_that_has_not_arrived_makes_no_shortage`.
