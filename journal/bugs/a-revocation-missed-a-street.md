# A revocation never reached a street that was down

**Found by** a review. `revoke` exited with 0, and said that silent boxes "learn it from their peers". Boxes whose radios reach none of the others never do.

**Cause.** It counted disks, wherever they were.

**Fix.** It is acknowledged only if a chain of neighbors joins each silent box to one that has synced it. Otherwise it names them, and exits with 3. Hosts are joined by their grid processes.
**Cost:** a lone box that is off keeps `revoke` at exit 3, though the revocation is in force everywhere else.

**Test.** `test_a_revocation_is_not_acknowledged_while_a_street_that_nobody_else_reaches_lacks_it`.
