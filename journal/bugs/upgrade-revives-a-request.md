# An upgrade revives a request that got "try again", and no design can tell

**How it shows.** Under a release without tallies (00ae572 or earlier), a request reaches its own host and one holder, and gets "try again". The upgrade puts it in force, even on sound disks.

**Attempt.** Ask for both holders again unless the grid process's data is empty. The dropped request then stays dropped. But an acknowledged retirement is lost in this history: the same request gets "try again", the disk that the grid process shares with the second holder is backed up, the request is repeated and acknowledged, and the upgrade starts on that backup.

**Why nothing can do both.** The two histories leave the same records on every host, and the same numbers in the grid process's data. Those releases wrote nothing on a host at a commit. The run's record is no evidence, since it may be on the restored disk, and nor are addresses, since containers share disks. "Try again" promises neither outcome, and an acknowledgment promises one, so the change is taken.

**What was done.** The grid process logs `unconfirmed_change` with the name of each such device.

**Tests.** The last two of `tests/cluster/test_upgrade_on_lost_data.py`: the expected failure, and the comparison of the two histories.
