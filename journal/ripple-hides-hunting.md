# A neighbor's ripple hid hunting

**Seen.** A silent device hunted by 0.4 between a high and a low bus, or by 0.09 across neutral at 1.0 pu, and kept fallback if a neighbor moved its voltage by 0.001 pu every 2 s.

**Cause.** Any move by others, however small, let it go there and back, however far.

**Fix.** Others must have moved the voltage at least half as far as the silent devices did. That does not catch a weak device at 1.0 pu, which moves nothing. But it is forced only back to neutral, so its unforced moves to either side now add up.

**Tests.** The two on a ripple in `tests/audit/test_measured_excuses.py`.
