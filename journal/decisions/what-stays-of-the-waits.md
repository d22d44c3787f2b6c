# Waits and growth that stay

The outside check of 0a5b6a60 listed these. Each was reasoned through; none of the options here was built.

| what | why it stays |
|---|---|
| Damage to the last write of a store's log passes for a power cut | Both leave the same bytes. A second synced mark would double each commit's cost, and the record comes back from two other hosts anyway. |
| One host or box acknowledges on one disk; a reseed forgets ids; a replaced box of a pair | No other copy exists to learn from. |
| No change while one host of three is down, or half of a grid process's | An acknowledgment needs three disks, and a quorum. More hosts lift it. |
| Full disks on most hosts stop control at a start | It must reserve epochs on a quorum first. Room that is kept for that does not help on a disk that copies on write or has failed. |
| Another rule or number of grid processes needs a new cluster | `prepare` refuses, so nothing is lost unasked. Carrying records over would be a new feature. |
| A handover fetches only after all have stopped | Fetching first saves time, and needs a second fetch of what changed meanwhile. |
| A host's disk grows for 16,384 changes of a device | That is the bound that the API promises for ids. [Fewer pages](../bugs/memory-under-changes.md#old-pages-stay-on-disk) would apply a change twice, and a start that skipped them would miss their damage. |
| `earlier-records/` grows with each edition | Only an operator's `prepare` adds to it, and it holds the only evidence for its accounts. The manual says when its ticks may go. |
| A held-up request to a reseeded device is refused | A mark of what was played could be on an old disk, and the request would then apply twice. |
