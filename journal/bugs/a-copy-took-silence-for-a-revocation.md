# A copy of the folder took a silent host for revoked

**Found by** a tester, at 013e30c1. A copy had missed a rotation by 0a5b6a60. Its own rotation then shut out a host that was restarting, called it revoked, and exited with 0.

**Cause.** Such a list does not name the revoked, nor does one that has dropped their names for room. The copy renewed its files only for machines that answered, and a void file meant "revoked".

**Fix.** A silent machine's file gets a void credential whose serial number is one below the rotation's, which means "in doubt". `keys` says so and exits with 3.
`rotate-keys` names it, rotates nothing and exits with 3, until that machine answers or is revoked.

**Rejected,** by reading. To rotate the rest and list it as behind: every folder would then write a good credential for what may be a stolen machine.

**Cost.** In such a copy, a machine that was revoked long ago and is off must be revoked again before a rotation.

**Test.** `tests/keys/test_missed_rotations.py`.
