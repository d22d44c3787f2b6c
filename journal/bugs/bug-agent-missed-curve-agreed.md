# A curve that a scan had missed counted as agreeing with a cut

**Found** by a tester's reading, and then on the bench. Under a pause the installer's full curve stayed on, and a cut could be acknowledged.

**Cause.** Only a curve of the agent's had to show.

**Fix.** The answer waits, `problem` says why, and the map is scanned again at doubling gaps. Commands go on, since to fail the poll would have let the cut lapse.

**Test.** `tests/agent/test_held_cuts.py`.
