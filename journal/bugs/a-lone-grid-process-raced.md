# After a freeze, a lone grid process ran orders out at four times their speed

**Found by** a tester: after a freeze of 40 s, `pause --for 30s` ended after 7 s.

**Cause.** Hosts time orders by the ticks. Only a process that has others skipped ahead when it was over 5 s behind, though the manual says that any does. A lone one made up every tick.

**Fix.** It skips too. The first start under `fairvolt run` still runs every tick of its scenario.

**Test.** `tests/orders/test_skipped_time.py`, whose case `alone` had asserted the old behavior.
