# A reseed undid a record that others held

**Showed.** A host lost its disk in a silence. A `reseed` at the heal enrolled its retired devices again.

**Cause.** Ten seconds without an answer were taken as proof that no copy was left. At the heal, the new copies won the race
against the answers to the search.

**Fix.** Hosts now answer a search either way, for every holder on their disk. A reseed needs a denial from each backup host and
each neighbor's host, and then 9 s for holders further away. A page of ids is given up on the same terms.

**Test.** In `tests/durable`: `test_lost_copies.py`, and `ClientSchedule`, which fails 4 of its 6 seeds in the suite on the old
code.

**Not taken.** Holding the commit back for 4 s only moves the race. A veto by the holder that is sent the new copy misses the
holder next to it on the same host.
