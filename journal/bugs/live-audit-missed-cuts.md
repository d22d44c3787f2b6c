# The live audit missed real cuts

**Found by** a review of this journal: [real partitions](../decisions/real-partitions.md).

**How it showed.** The dashboard judged across a real cut between hosts, and kept a false breach for an unlogged change for about 12 s after its commit.

**Cause.** It did not read the hosts' reports, and it can begin again only once a piece of the record has closed.

**Fix.** It reads them, and begins again when two running hosts of its region part or meet. A dead host goes unheard too, but the blocks show that, and a storm would otherwise replay every region for each death.
Until the new start it withholds the breaches that this may take back. Each cut and heal costs one replay of the region.

Still open: before a cut is reported or an unlogged change is committed, nothing tells the audit of it. Showing all breaches later would hide that, but a change may ramp for 30 s.

**Tests.** `web/test_what_happened.py`: the three `test_the_live_audit_...`, of which one is an expected failure.
