# An outdated copy of the folder gave false answers

**Found by** the outside check of 0a5b6a60: `clients/release-all-misses-new-box`, `clients/summary-ok-on-outdated-copy` and `clients/opt-out-from-outdated-copy`.

**How it showed.** Each exited with 0: with a new box still engaged, with a new host dead, and with an opt-out that went to the member's former zone.

**Cause.** The commands took their folder for the fleet.

**Options,** judged by reading.
- Ask every machine first. A machine that hangs would then hold up a pause twice.
- Put the edition into the metrics, the answer to an order and the answer to a release. That is three mechanisms, and the next command would lack one.
- **Every answer has a header with what its machine runs on:** a host's edition, its id and the placement, or the boxes that a box knows.

**Fix.** `operator/outdated.py` compares those with the plan that the command read. Commands about a whole fleet or zone act on whoever answers, and exit with 3. An opt-out is not sent. A summary is `unseen`.

**Cost.** About 80 bytes an answer. A machine of 0a5b6a60 sends no header. Boxes have no editions, so a copy still misses a new box that is nobody's neighbor, or one that it had left out.

**Tests.** `tests/keys/test_true_answers.py`.
