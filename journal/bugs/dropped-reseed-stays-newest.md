# A dropped `reseed` stayed the newest copy

**How it showed.** By reading. A record that turned up ended a `reseed` in flight, but its copies stayed on the holders. A grid process that later caught up from copies could put it in force, and so undo a retirement.

**Fix.** The record that was found is stored again under a higher version. Until that has its copies, a power cut can still commit the `reseed`, as it can any request in flight.

**Test.** `tests/durable/test_dropped_reseed.py`.
