# Two records lost after a grid process went back under load

The independent check's drill `grid-lost-busy` found both, each in some runs only.

**The version to return to was erased.** Only the answer waited for the host's note of a new version. The next proposal did not, and made every holder erase
the version before. After a power cut, a grid process on a backup 2 s old and the host's note both named that one, so the device stayed `recovering`.
Now a controller takes up no new request until the record in force is noted.

**A proposal was acknowledged with one copy.** A grid process that has lost its disk puts the newest copy in force, which may be a proposal that only its
owner had synced. The client's repeat was acknowledged, and that disk was lost seconds later. Now a start acknowledges a version that it did not make only
once it has counted the copies. A repeat after a restart thus takes one round of the radio, and gets "try again" in an island.

**Tests.** `tests/durable/test_versions_taken_back.py`.

**What failed.** The first version looked at the count only after a waiting request had begun it anew, so a quick radio kept the answer at 503. The same drill showed that.

**Not taken.** Ignoring copies on the owner's own host: a proposal may also have reached just one other.
