# Telling a restore from an old disk

Found by a review, and left as an expected failure by [the last mend](restores-and-added-hosts.md). The cluster goes back to a backup from between `prepare` and `handover`, and takes changes. Added hosts that kept their data then start with a grid process, while half of the restored hosts are down. It moved to them, and the changes were undone.

**Cause.** A restored disk looked just like an old one, which must believe those hosts. Only a count of heads stood between the two, and it erred both ways: with hosts {0, 1, 2} exchanged for {0, 3} and host 0 on an old disk, control waited for the drained hosts.

| option | verdict |
|---|---|
| Never believe added hosts alone | One old disk on an old folder would stop control. |
| Compare clocks or ticks | A clock may be wrong, and ticks come again after a restore. |
| An id for each handover | An old disk knows none either. |
| **Ids for the runs before it** | Taken. Only this was built. |

While a handover is to come, each start of a grid process that gets a quorum notes a random id, and witnesses no change until that is synced. A host notes it with its first change. `handover` gathers the ids, and gives them to all. So an old disk knows only ids that the new hosts know, and a restored one that has been at work knows more. Added hosts are not believed against such an id.
With that guard, half of the new hosts will do if all have answered, which mends {0, 3}.

An emptied host that restarted once more counted as restored, and blocked control. It now counts as empty until it has saved a measurement, which no backup can get wrong.

**Left.** If the grid process's data is lost too, and every host that took a change is down, no machine in reach differs from an old disk. Nor does any before the restored cluster's first quorum; the dropped history then comes back, but nothing was acknowledged since.

**Cost.** One synced write at such a start. The last 200 ids are kept; a disk from before those waits for the latest folder.

Tests: `tests/cluster/test_restores.py` and `test_exchanged_host.py`.
