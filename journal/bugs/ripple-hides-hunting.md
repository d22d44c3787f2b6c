# Hunting no larger than the ripple

**Seen.** Hunting under twice the ripple still passed: between a high and a low bus, and in a spill that came and went every 2 s.

**Cause.** The size of what others did was measured, but not whether it forced anything.

**Fix.** `audit/leeway.py` keeps the range of outputs that would have done at every second. Others excuse a turn only once that range is empty. Each need starts promise 6's 30 s again, so a device can always wait 20 s between two ends of a spill.
Where others do force it both ways, it may still go twice as far as they did.

**Tests.** The two on a ripple in `tests/audit/test_excuses_by_others.py`.

**Found later.** Steps of 1% in a spilling roof's sun, every few seconds, excused it for ever. They now allow a move of twice their size (`test_nor_does_a_flicker_that_never_pauses`).

**Still open.** A restart gives a silent device its 20 s anew, so one that restarts every 15 s is never judged. A rule with no memory could settle in an excuse's time, so that is not the strictest rule.
`test_a_restart_every_15_s_hides_no_hunting` is the expected failure.
