# Erasing a neighborhood's disks lost its records

**Showed.** The records of three team-mates were gone with their disks, though three other hosts were up. And backup hosts that
had restarted did not hand on the records of a host that was gone.

**Cause.** Backup hosts were called only when the radio failed, and knew the owner's host only from traffic.

**Fix.** Every change and check goes to all backup hosts. They store the owner's host under version 0, which no record has. A
change writes 12 entries, not 8.

**Test.** In `tests/durable`: `test_lost_copies.py`.

**Not taken.** A change does not wait for a backup host, or an island of three hosts could no longer acknowledge.
