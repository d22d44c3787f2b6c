# An empty disk outvoted a handover

Found by a tester. One of two hosts was exchanged. The other then lost the disk that it shared with the grid process, and both started on the folder from before the handover. They waited for the drained host, and no device was commanded.

**Cause.** Since [a restore can leave added hosts behind](restores-and-added-hosts.md), they are believed only as a majority. The emptied host counted against the added one, as a restored host would.

**Fix.** A host tells whether it began on empty data, and an earlier host that did is left out of the count. A restored host has data, so it still counts.

The mark is not saved, or a backup would carry it. So a host that restarts again before a grid process has asked it counts as restored.
The cost: after a restore, an emptied host no longer helps to outvote an added host that kept its data.

Test: `tests/cluster/test_exchanged_host.py`.
