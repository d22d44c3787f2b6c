# A backup of the folder renewed a revoked host

**Found by** the outside check of 0a5b6a60: `clients/backup-forgets-revoked-host`.

**How it showed.** After `revoke host-3` and `rotate-keys`, `keys` in an earlier copy of the folder wrote a good credential for host-3.

**Cause.** A rotation dropped the names of the revoked, and a folder that followed it renewed all that its own list did not void.

**Fix.** A rotation keeps those names, as exceptions that void nothing more. They give way when `revoke` needs their room. The list shows since when it has all names (`NAMES_KEPT`).
A folder from before that, as after any rotation by 0a5b6a60, renews only machines that show a good credential, or that the list calls behind.

**Rejected,** by reading. Renewing only those that answer, always: a host that is down would pass for revoked, and the next rotation would shut it out.
Keeping the names as real revocations, which was written first: they could never give way, so fewer than 140 would fit between rotations.

**Cost.** 8 bytes for each name, and 8 more. Where names were dropped, an older folder takes a silent machine for revoked until it answers or is reissued.

**Tests.** `test_a_backup_…` in `tests/keys/test_revocations_grow.py`.
