# A spill outlasted the section that needed it

**How it showed.** Seed 5021, "there-and-back" with real meters, spilled 54% of a zone's sun until 17 s after its tail had gone home. That made over 30 s of needless spill.

**Cause.** The tail's claims and its last lease stay in the plan, and only a claim's author withdraws it. The authors had left the zone.
The fault was older than the commit that showed it. Before 8bb2a5be that seed rang between 0.95 and 1.13 pu, and each swing restarted the audit's 30 s.

**Fix.** When a zone's swing falls by a fifth during a spill, its new far end waits for its readings to settle, and resets the high side once if it needs no spill. Any bus that does need one claims it again.

**Tried and dropped.** To end the lease as soon as a renewal is overdue came too late for slow inverters: 6% was still spilled at the deadline.

**Still open.** In one of four draws of the radio the home zone's own bus touches the limit after the return, and 5% stays spilled for over 30 s, with or without the fix.
