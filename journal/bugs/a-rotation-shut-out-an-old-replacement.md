# A rotation shut out a machine that 0.2.0 had reissued

**Found by** a review of [a like bug](a-copy-took-silence-for-a-revocation.md). 0a5b6a60 revoked a host and reissued it. After the upgrade, another copy of the folder rotated while that host was restarting. It called the host revoked, voided its key and exited with 0.

**Cause.** 0a5b6a60 lists no reissue, and a list did not show which release had made an entry.

**Fix.** A list now has the first version from which it would show a reissue. A silent machine that was voided before that holds up a rotation, with exit 3, until it answers or is revoked again. `keys` names it beforehand.

| option, judged by reading | why not |
|---|---|
| rotate, and list it as behind | every folder would write a good credential for what is most often a stolen machine |
| leave its least serial number as it is | a reissued key would outlast every rotation, with exit 0 |
| ask its peers which credential they last saw | they forget at a restart, and an upgrade restarts them all |
| a mark on each new revocation | it halves the room for 140 |

**Cost.** 8 bytes on each list. A machine that 0.2.0 revoked, and that is off but still listed, must be revoked once more.

**Left.** If the list has no room for that, the rotation goes ahead as before: only a rotation makes room. A reissue by the old command after the new one has been used is not seen either.

**Tests.** `tests/keys/test_missed_rotations.py`. On real hosts, upgraded from 0a5b6a60, the rotation exited with 3, and with 0 once the host was back.
