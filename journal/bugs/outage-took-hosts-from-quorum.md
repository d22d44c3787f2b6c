# An outage on the wires took live hosts out of their quorum

**Found by** outside testing, in `outage-takes-live-hosts-out-of-quorum`.

**How it showed.** With two feeders dark, no order to the third was acknowledged.

**Cause.** A host counted as down once all its controllers had stopped, as a simulated one must.

**Fix.** A real host's store goes on unless the host is fenced.

**Test.** `tests/orders/test_whole_answers.py`.
