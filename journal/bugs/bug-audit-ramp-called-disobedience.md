# A ramp toward neutral was called disobedience

**Found** by `generate_safety.py`, in seeds 20004, 20007 and 20013 with crashes added: "its command is not neutral".

**Cause.** The time for the ramp counted from the order, but its length only from the latest silence or change. A command that a dead controller had left in force counted too.

**Fix.** Each command that comes into force must be neutral, or a whole step nearer on both axes. A slower fall is still a breach.
A second reader then got 82 s through with one command in 1.9 s. So the allowance ends with the time of a whole ramp, and a running controller answers for a command that it leaves standing.

**Test.** `tests/audit/test_reach_of_orders.py`.
