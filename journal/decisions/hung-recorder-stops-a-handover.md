# A hung recorder stopped control at a handover

Found by a review. A grid process that stopped waited for its recorder without limit, while the hosts had moved on.

It now waits 20 s, or 1 s if the record has already stalled for that long, and then kills it and logs `record_failed`. The record survives that as it does a power cut. At a scenario's end, and in `run`, it still waits, since no control does.

Test: `tests/cluster/test_unseen_failures.py::test_a_handover_outlasts_a_recorder_that_hangs`.
