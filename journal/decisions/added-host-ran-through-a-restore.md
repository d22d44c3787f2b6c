# An added host that ran on through a restore undid changes

Found by a tester, as a way that [the earlier fixes](restores-and-added-hosts.md) had left open.

**How it showed.** The backup was from between `prepare --add-host` and `handover`, and the added host was not stopped for the restore. `handover` skipped the move and switched the operator's folder. Once the machines ran on that, all 24 acknowledged cuts were lost.

**Cause.** A host asks whether its handover was undone only when it starts. `handover` believed any one machine that said it had moved or finished.

**Fix.** Until the operator's folder is switched, only the grid processes and the earlier hosts can show a handover. If all of them answer that they have not moved, an added host that has fetched or finished is named, and nothing moves. One that has only been told to move holds nothing up, so an interrupted handover can still be repeated.
`shows_handover` was weighed, but it believes the added host of a cluster that had one host.

**Test.** `tests/cluster/test_stray_host.py`.
