# A busy device stopped acknowledging

**Showed.** Under retries nothing was acknowledged after an epoch's 999th version, on hosts and on agents (`v_epoch_runs_out`).
With 8 clients and a sync of 1.2 s, 2 changes were acknowledged in a minute.

**Cause.** A new epoch was taken only when no request waited. And a change was dropped with its request, which in a long queue had
under a second left when its turn came.

**Fix.** The epoch is renewed as soon as no change is in flight. A change gets 2.5 s whatever became of its request, and repeats
of what is applied are answered first.

**Test.** In `tests/durable`: `test_answers.py`, `test_agent_answers.py` and `ClientSchedule`.

**Not taken.** The queue's collapse did not show with quick disks.
