# Readers held up a pause, and stopped control

**Found by** outside testing, in `readers-block-a-pause`, `questions-about-orders-stop-control` and `status-all-never-answers-under-orders`.

**How it showed.** Three loops of `status --all` kept a pause from being signed. 120 clients that asked about a large zone let commands lapse for 8.6 s. With 16 limits, `status --all` never answered.

**Cause.** Lists of zones queued behind lists of devices, even abandoned ones. Questions about one zone had no budget. A list had to be whole within 4 s.

**Fix.** `host/api_work.py`. See `decisions/operators-work-in-a-tick.md`.

**Test.** `tests/durable/test_api_work.py`.
