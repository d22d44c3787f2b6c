# Preparing again could replace all of a box's witnesses

**How it showed.** A test of the operator's tools found it, with real agents. Five boxes acknowledged a cut and a retirement, and one lost its disk.
The pilot was then grown to twenty. That box's replacement was enrolled at its full rating, while four running boxes held its record.

**Cause.** `prepare` draws the links anew among those that take part. The box got eight new neighbors, which all had nothing, so it started from its settings.

**Fix.** `EarlierAgents` refuses a plan in which a box loses over half of its neighbors. Any majority of the old ones then meets the new ones, and a start among blank witnesses waits for all.
Neighbors that have left the table may be any number, since a box that is gone for good has to go. The cost: a small pilot grows in several steps.

**Test.** `test_a_pilot_that_grows_keeps_a_copy_of_each_record_among_its_boxes_neighbors` in `tests/agent/test_boxes.py`.

**What lost.** Keeping old links unasked. A link that was taken out because it does not work would come back, and preparing twice in a row would drop the rest in silence.

**What it cannot see.** `prepare` talks to no box, so it trusts that each step was rolled out before the next.
