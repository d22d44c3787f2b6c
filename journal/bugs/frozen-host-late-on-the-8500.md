# Two customers came back late while a host was frozen

**How it showed.** The independent check's `ieee8500-lost`, seed 61, at 94fd253: two customers were at 1.0511 pu 10 s after the noon step, and back after 12.5 s at most. Their zone takes 14 s to cross. No harm was done, where earlier runs of this drill had pushed a customer to 0.94 pu.

**Cause.** Not traced.

**Not reproduced.** The drill's seed draws only what its operators do, and real time decides the rest. `frozen_at_noon` of `tests/members/test_frozen_host.py` has the same fleet, step and freeze in virtual time.
In 18 runs of it every promise was kept, and the longest spell was 6.2 to 8.9 s. All but one skipped a seventh of their ticks, 15 had a radio 0.1 s slower, and six had 20 roofs retired or re-rated at random.
Those runs had [the allowance for a raised rating](ward-with-a-raised-rating.md), which the drill's had not, but nothing shows that to be the cause.

**Test.** None.
