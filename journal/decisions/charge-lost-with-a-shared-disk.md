# Batteries went back to their opening charge

Found by the outside check of 0a5b6a60 (core/charge-forgotten-with-shared-disk). A grid process and a host lost the disk that they shared, and that host's batteries went from 0.5093 to 0.5003.

**Cause.** Only those two kept the charge counters.

**Fix.** Once a second the grid process sends each host's counters to its first two backup hosts. They save them every 5 s, and give them back with all else that they recall.
Counters only rise, so the highest of each is taken, as before.

| option | verdict |
|---|---|
| Put the counters in the devices' records | Rejected: each would be a new version, on the radio |
| Have hosts send them to each other | Rejected: the grid process already talks to every holder, and alone needs the answer |

**Cost.** 48 bytes a second on the hosts' network for each battery that has worked, and one more synced file for each host every 5 s. A host of 0.2.0 counts these datagrams as `malformed`.

Test: `tests/cluster/test_kept_outputs.py::test_batteries_keep_their_charge_when_their_host_shares_the_lost_disk`.
