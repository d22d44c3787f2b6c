# With one host, an upgrade on lost grid data lost the changes of installed devices

**How it showed.** A test of the fixes upgraded one host from 00ae572 on damaged grid data. An enrolled and cut device came back absent at version 0. With a new `--out` too, the next device got its id and its record.

**Cause.** A host told the grid process only of the records of controllers that it had. An upgraded host has no ledger yet, so it left out its installed devices, and was not asked again. With more hosts, other copies hid that.

**Fix.** A host tells of every record on its disk.

**Test.** The first two in `tests/cluster/test_upgrade_on_lost_data.py`.
