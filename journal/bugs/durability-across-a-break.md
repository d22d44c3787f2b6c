# The audit saw no change across a break in the record

**How it showed.** A test of the hosts lost a grid process's data, and a retired roof fed the grid again. `check` named no breach. I then found the reverse: a change that was made inside a hole gave "acknowledged but not held".

**Cause.** After a hole, or ticks that were written twice, the first tick was compared with itself.

**Fix.** The state after a break is held against the last one before it. Any changes may lie between them, but none that was acknowledged may be gone.

**What I missed.** Tests of the fix found two more false breaches: a scripted crash inside a hole, whose new epoch was taken for the old one, and a request that was repeated over a second after the hole that hid its effect.
Epochs are now held against the highest that was shown. After a break, an answer is judged only by the state that it cites.
The next test found the crash again with two grid processes: one that lags shows the new epoch before the crash's tick, and after a skip any old command passed for a new one. Both are mended. My first mend allowed for any lag, which hid a reused epoch between two close crashes; only a lag beyond the crash's own length counts now.

**Test.** `tests/audit/test_across_a_break.py`.
