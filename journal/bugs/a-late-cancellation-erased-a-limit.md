# A late cancellation erased a running limit

**Found by** outside testing: `cells/returning-host-drops-running-limit`.

**How it showed.** A host that had been down gave 90% under a limit of 20%.

**Cause.** A later date made a planned limit count as begun, which voided the running one. Its cancellation came second, and brought nothing back.

**Fix.** A limit voids others only once its own date or its end shows that it began. See `decisions/forgetting-limits.md`.

**Test.** `orders/test_limit_facts.py`: the late cancellation, and the model.
