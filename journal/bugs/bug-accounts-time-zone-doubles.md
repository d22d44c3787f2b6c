# Another time zone booked the same time to two months

**Found** by a tester. A cluster ran for 52 s; December held 41 s and January all 52.

**Cause.** A period's month was worked out anew from the clock's zone, and a month with no file was taken for lost.

**Fix.** Findings store their month and their spans of ticks. Only periods that no month covers are added. For a release's files the span follows from their counts.
That alone would not do: a zone that goes east and back leaves a month with two spans.
A month's end is now found by bisection. Where clocks go back to midnight, `mktime` gave either midnight, by its last answer.

**Test.** `tests/endless/test_kept_accounts.py`.
