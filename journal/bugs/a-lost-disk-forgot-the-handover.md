# A lost disk forgot that the handover had taken place

Found by the outside check of 0a5b6a60. In `upkeep/grown-cluster-shrinks-on-lost-disk` the first machine of a grown cluster ran alone again, and acknowledged a retirement that was then lost.
In `upkeep/lost-grid-waits-for-drained-hosts` a grid process waited for good for hosts that had been switched off.

Only the data folder noted the placement, and a process heard of a later one only from its peers under the old.

While its folder has a following placement, a grid process now asks that one's hosts, until one has moved or a majority has not (`scout.py`).
If the old placement has one host, its quorum may be one disk. Then nothing is measured until that answer has come, unless the host has run on, which shows that there was no handover.

The cost: if both processes of a growing one-host cluster restart before the new hosts are up, nobody commands until they are.

Tried first: to hold back only changes on an old disk. The test showed devices commanded without their acknowledged cuts. A note in the folder was not built, since that is lost with the same disk.

Test: `tests/cluster/test_changing_faults.py::test_the_first_machine_of_a_grown_cluster_acknowledges_nothing_alone`.
