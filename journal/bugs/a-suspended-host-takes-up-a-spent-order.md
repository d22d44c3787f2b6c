# A suspended host takes up a spent order

**Who found it.** A tester, by reading the change that gives an order which is dated within a leap the rest of that leap. It is open.

**How it showed.** One of four real hosts was suspended for 40 s, with its monotonic clock stopped. A pause of 20 s came and went meanwhile. That host then obeyed it for about 20 s. A host that was only frozen did not, and nor did one of 0.4.0.

**Cause.** A host cannot tell its own suspension from a leap. The change stays, since without it a namesake could replace a pause and yet end sooner.

**Test.** `orders/test_skipped_time.py` has a strict expected failure.

**Seen beside it.** Hosts now state a leap once for all zones, which 0.4.0 does not read. A host of 0.4.0 that was down during a leap, among four of this release, commanded through the rest of a timed pause. The upgrade stops a cell's hosts together, so no cell should be mixed.
