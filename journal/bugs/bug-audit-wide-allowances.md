# Three allowances were wider than the promises, and a late kill was misjudged

**Found** by the outside check of 0a5b6a60, from the journal and the source.

**Cause.** A pause that nobody acknowledged excused voltage for as long as controllers said that they were paused. A controller that returned to an ordered group had a crossing time.
For a minute after a hole no spell was a breach. The record did not say when a busy launcher had really killed a host.

**Fix.** Such a pause leaves voltage unproven. To go by commands alone would excuse a rule that does nothing. The last of a group to hear of an order has 3 s.
A late spell or a push is a breach from 20 s after a hole. Other rules look further back, or a dead host may set them off, and keep their minute.
A strike that comes after its whole `down_s` is noted in `run.json`.

**Test.** `tests/audit/test_reach_of_orders.py`, `test_across_a_break.py` and `test_starts_and_lapses.py`.
