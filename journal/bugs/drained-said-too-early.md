# A host called itself drained while the others had yet to fetch from it

Found by CI, in `test_a_handover_outlasts_a_lost_shared_disk_and_a_dead_host`, and by the outside check of 0a5b6a60 (`upkeep/drained-said-too-early`).
The host logged that it might be switched off and exited with 0. `handover` then never finished, and its disk could hold one of the last two copies of a change.

A start read `cluster.json` anew at each use. `handover` replaced the file between two of them, so the host was under the old placement and yet among the spare ones.

A start now pins the plans and placements once (`ClusterFolder.pinned`). The plan is read last, since `handover` replaces it first.
A spare host that cannot read the moves also stays until it knows that the handover is finished. It costs the bytes of `placement.json` in memory.

Test: `tests/cluster/test_changeover.py::test_a_start_keeps_the_placement_that_it_read_when_handover_switches_the_folder`.
