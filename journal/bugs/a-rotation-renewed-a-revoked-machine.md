# A rotation renewed a revoked machine

**Found by** a review. Of seven machines, three held a revocation and were down. A backup of the folder rotated the other four, and the revoked one got a key that counted for good.

**Cause.** A revocation voids the serial numbers below its own version, and the rotation's was higher.

**Fix.** A rotation's list names all the revoked and reissued that it knew of. A machine that holds both lists thus sees that the rotation was unaware, and voids its serial number too.
At first only the list that ends a rotation showed that, so one that was cut short still renewed the thief. Now the list inside each new credential says which serial number is being handed out.

A tester then found that this shut out a machine which 0a5b6a60 had revoked, reissued and rotated, if the next rotation was cut short: its file still had the old list.
A list passes for unaware only of revocations since it has kept names, and the new mark had lacked that condition (`test_the_next_rotation_voids_no_replacement_from_before_it_even_if_cut_short`).

**Rejected,** by reading: to refuse a rotation while three are silent, or to acknowledge a revocation only on a majority. A large fleet would seldom allow the first, and a theft cannot wait for the second.

**Left open.** The new key counts until one that knows is back. A full list has no room for these marks.

**Cost.** 8 bytes of the list until the rotation ends.

**Tests.** `test_a_revocation_that_only_the_silent_knew_of_voids_what_a_rotation_gave_that_machine` and `test_so_it_does_if_that_rotation_was_cut_short`.
`keys/test_random_tasks.py` mixes these tasks from three folders. Its seeds 0 to 59 passed, and the suite runs three.

## Two attempts on a list that keeps no names
Both were run on the 71 tests of revocations and rotations, and both mend the expected failure. Neither was kept.

| attempt | other tests that then fail | why not |
|---|---|---|
| A list with no names passes for unaware of every earlier revocation | 8 | It shuts out rightful replacements, and what a set of lists voids then depends on their order |
| No rotation while the list has no room for its mark and three machines are silent | 0 | Only a rotation makes room. So a fleet with three dead boxes and a full list could never again revoke a stolen one |
