# A host that was down during a leap dropped a timed pause

**Found by** a tester, with restarts alone.

**How it showed.** The host came back after its cell's clock had leapt past the pause's written end. It commanded until the pause was really over.

**Cause.** It read the pause before it heard of the leap, and set it aside as spent. News of a leap then went only to controllers that had an order of that zone with an end tick, which a spent one lacks.

**Fix.** That news goes to every controller that holds an unended order of the zone.

**Test.** `tests/orders/test_skipped_time.py`.
