# Source bus no right answer

**Seen.** With only a balanced feeder's source out of band, idling broke voltage and the limit broke harm.

**Cause.** Only imported feeders had held buses.

**Fix.** A source's own bus is held upstream.

**Test.** `test_a_source_holds_its_own_bus`.
