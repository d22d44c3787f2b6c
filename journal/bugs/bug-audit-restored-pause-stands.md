# A pause that a restore had undone stood in the audit for good

**Found** by a tester. "Order not obeyed" grew by 120 a second, and the zone was never judged again.

**Cause.** The record kept an order that no controller had, so no `resume --all` named it.

**Fix.** Once all hosts have answered, a grid process knows the last tick on any disk. If that is over 6 s before its first, every disk was restored.
It then adds events that end the later orders, and bring back those that were resumed later. To ask controllers what they hold was not chosen: it would hide a true loss.
An installation that a restore has undone is no longer booked `derated_kwh`.

**Test.** `tests/endless/test_backups.py`.
