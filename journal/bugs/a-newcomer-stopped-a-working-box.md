# A new neighbor stopped a working box

**Found by** outside testing, as `mesh/new-neighbor-stops-a-working-box`. A box drove while its only witness was down. When the next home's box was switched on, it started again to take that one as a witness, could not start, and its cut lapsed.

**Cause.** It took a witness for up until that had been silent for 150 s, since boxes at rest are that quiet.

**Fix.** Before it gives up a running start, a box calls its witnesses, and each must answer that call within 10 s. If one does not, it calls again after 30 s. That is at most one greeting every 4 s on average.

**Left open.** A witness that dies between its answer and the new start, usually under a second apart, still stops the box.

**Tests.** `durable/test_taking_new_witnesses.py`, and `radio/test_broadcast.py::test_a_quiet_neighbor_answers_when_it_is_asked`.
