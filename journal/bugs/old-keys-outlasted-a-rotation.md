# If over 140 machines missed a rotation, all old keys stayed good

**Found by** the outside check of 0a5b6a60, in the manual (S7 of its inventory). With exactly 140, there was no room left to revoke a token.

**Cause.** Each took 8 bytes of a list that must fit one datagram.

**Fix.** A list of over 140 has a bitmap for the machines that share a serial number: 512 bytes for any part of 4,000 boxes. A rotation leaves room for at least 10 revocations.
Pages were rejected by reading. A machine voids what any list voids, so a page that excepts some would shut out those on the other pages.

**Cost.** 0a5b6a60 takes a bitmap for other machines' numbers, so finish an upgrade before you rotate. Shorter lists are as they were. Past about 8,000 machines, or 4,000 if many miss two rotations, the old limit returns.

**Test.** `test_a_rotation_that_hundreds_miss_voids_the_old_keys_of_the_rest`.
