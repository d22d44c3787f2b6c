# Fallback's 20 s began again too often, and too seldom

**Seen.** A request that changed a rating by 1%, or a flicker of 1% in the sun every 10 s, hid any hunting. And a device that followed a drift of 0.002 pu a minute was said to oscillate.

**Cause.** The first two started the 20 s to settle again, where the promise ends every excuse after 3 s, the ramp and the lag. A drift was known only once it had covered 0.001 pu, which at that pace is after the 20 s.

**Fix.** They are excuses like any other. Weather that keeps one way at over 0.001 pu a minute for 15 s is not steady.

**Left.** A restarted controller begins its fallback anew, and has the 20 s. Sun that steps by 1% more often than an excuse lasts still leaves a spilling roof unjudged: the lag turns each step into a move of its ratio.

**Tests.** The last three in `tests/audit/test_fallback.py`.
