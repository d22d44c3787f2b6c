# A `prepare` that was killed after a handover could not be repeated

Found by a tester. Each repeat exited with 2, since `.last-edition/authority.pem` was missing. `handover` advised copying the half-replaced folder to every machine.

**Cause.** The kept edition borrows the folder's secrets, but its view after the handover was built anew, without them.

**Fix.** That view keeps them. `handover` refuses a folder whose `prepare` is unfinished.

Test: `tests/cluster/test_killed_tasks.py`, which copies the folder at each write of either command and repeats that on every copy.
