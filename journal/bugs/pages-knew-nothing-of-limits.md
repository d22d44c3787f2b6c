# The pages knew nothing of limits

**Found** by outside testing, as faults 2, 5 and 7 of the pages.

| seen | cause | now |
|---|---|---|
| Under a limit, a ratio of -1.03 and a spread of 1.13 beside "fairness kept" | The camera gave the audit's table the whole sun, so a limit looked like a spill | It passes the tick through the audit's `within_limits`. It had also left out ordered reserves |
| A delay was not shown, and a replaced limit "ran out" later | Each order was told by itself | `web/limit_spans.py` ranks them by the audit's `by_precedence`, and the events say when the limit in force changes |
| Earlier limits vanished from the live page | It kept 40 events, and one limit to three zones makes six | It keeps at least 500, and all of a limit that still stands. It says from when the list is whole |
| No page named a limit as a device's reason | Neither frames nor a device's status had it | Both do, and so does the zone's row |

**Tests.** `tests/web/test_limits_on_pages.py`.
