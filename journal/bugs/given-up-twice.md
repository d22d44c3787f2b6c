# Holders that were given up a second time lost a cut for good

**How it showed.** A test of the latest fixes found it on five real hosts. The holders of a cut were given up after a shared disk was lost. They returned while the device's host was down,
were given up again, and the grid process restarted. When all were back, the cut was gone.

**Cause.** A regression of c723ecd. Returned witnesses are told the later tally, so the list of exposed hosts is then the only trace of the loss.
A host left the saved list as soon as it was decided, even if that was without those witnesses. The list in memory kept it.

**Fix.** The list is saved as it stands.

**Test.** `tests/cluster/test_giving_up_twice.py`; the two cases with a restart fail without the fix.
