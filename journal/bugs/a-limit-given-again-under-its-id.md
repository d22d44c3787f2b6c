# A limit that was given again under its id was missed by the audit and the pages

**Found** by a tester, on a real run: `limit 40% --id a`, `limit 80% --id b`, and 8 s later `limit 40% --id a`. The roofs rightly went back to 40%. The audit called that `limit not kept`, 46,476 times, and would have passed roofs that stayed at 80%. The pages' events said that `b` held on.

**Cause.** The id of a limit that a later one has ended gives a new order. Both readers of the record took the new order for a repeat of the old one. The audit did so for the 10 s in which it still follows an ended limit, and the pages' new `limit_spans.py` for good.

**Fix.** When a limit leaves under a known id, both first ask whether a later limit has ended the earlier one. An acknowledgment never gives a new order.

**Tests.** The two `test_a_repeated_id_is_a_new_limit_…` in `tests/orders/test_resumed_limits.py` and `tests/web/test_limits_on_pages.py`.
