# The summary called an added box silent

**Found** by outside testing: `mesh/summary-misses-added-home`.

**How it showed.** After an eighth home was added at the far end of a line, the first `status --summary --through` showed 7 of 8 and exited with 3.

**Cause.** The entry box ends a round once as many boxes have answered as it knows of. It learned of more only from an answer that came before its next round.

**Fix.** It says for how long more answers may come, and the office waits that long if a box of its own list is missing. The entry box also counts late answers to its last five rounds.

**Test.** `tests/office/test_added_boxes.py` holds the far box's answer back until the round has ended.
