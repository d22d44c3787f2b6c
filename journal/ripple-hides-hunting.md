
## Hunting no larger than the ripple

**Seen.** Hunting under twice the ripple still passed: between a high and a low bus, and in a spill that came and went every 2 s.

**Cause.** The size of what others did was measured, but not whether it forced anything.

**Fix.** `audit/leeway.py` keeps the range of outputs that would have done at every second. Others excuse a turn only once that range is empty. Each need starts promise 6's 30 s again, so a device can always wait 20 s between two ends of a spill.
Where others do force it both ways, it may still go twice as far as they did.

**Tests.** The two on a ripple in `tests/audit/test_excuses_by_others.py`.
