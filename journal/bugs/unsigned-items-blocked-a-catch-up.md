# Unsigned items of 0.4.0 blocked every catch-up

**Found** by two testers, each by upgrading a cluster of fdd8c023. It was never released.

**How it showed.** After the upgrade, a host that lost its disk never caught up, and its devices stayed neutral through an acknowledged resume. Leaps were also forgotten, so a timed pause could end early.

**Cause.** Home notes and leaps had become [signed statements](a-stolen-host-wrote-in-the-store.md), with no migration. A host still loaded and served the unsigned ones. A pull that meets an item which it does not admit never counts.

**Fix.** A store now loads no statement that its peers would refuse. At its start a host signs the old leaps as its own, and erases the old rows once that is synced.
`fairvolt upgrade` has no credential at hand, so it leaves them for the start.

Old home notes are only erased. Each controller's disk has its own, and its host states that again. Had every host signed every old note, a cell of 1,000 hosts would have held each 1,000 times.

**What it costs.** One check of a signature for each statement at a start. A stolen host that is drained before its revocation can still hand over an unsigned leap, which its successor then signs.

**Test.** `tests/keys/test_false_statements.py`, with what 0.4.0 stored.
