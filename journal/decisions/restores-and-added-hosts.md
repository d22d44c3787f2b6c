# After a restore, a host that had been added undid changes

Found by a tester, in four ways that [editions' ids](../bugs/editions-have-ancestors.md) had left open.

| how it showed | cause | fix |
|---|---|---|
| The backup was from between `prepare` and `handover`. The repeated handover undid all 18 retirements since | Both histories have one edition, so the added host's data passed for a finished handover. The kept record also made the grid process move unasked | The added host asks the earlier machines. If most hosts, and two that had moved, have not moved and none has, it sets its data aside. A record only makes a grid process ask |
| The added host still ran on its dropped folder. All 24 devices went back to a dropped rating | Any listed host's greeting could move a process to the next placement | Only hosts that have devices are peers. A grid process believes added hosts only if they are a majority and most earlier ones are silent |
| Hosts emptied their data when started on the earlier folder that had added them | Any other edition counted as old, also a later one | Data of a later edition is refused |
| A grid process exited with 2 on a `next/` of the dropped history | It compared only the edition's number | It compares the id too |

An id for each carrying-out of a handover was weighed. Whoever draws it may lose its disk, so it needs a quorum of its own, and still cannot tell a restore from lost disks while the earlier hosts are silent.
That case is left: added hosts that are a majority, and the grid process, start before the restored hosts.

**Cost.** Until the next edition, an added host's start can take 2 s longer if no earlier machine answers.

Tests: `tests/cluster/test_restores.py` and `test_changeover.py`.
