# Fallback's 20 s began again too often, and too seldom

**Seen.** A request that changed a rating by 1%, or a flicker of 1% in the sun every 10 s, hid any hunting. And a device that followed a drift of 0.002 pu a minute was said to oscillate.

**Cause.** The first two started the 20 s to settle again, where the promise ends every excuse after 3 s, the ramp and the lag. A drift was known only once it had covered 0.001 pu, which at that pace is after the 20 s.

**Fix.** They are excuses like any other. Weather that keeps one way at over 0.001 pu a minute for 15 s is not steady.

**Restarts.** Reading the code showed that a restart every 15 s still hid any hunting. So did a trip, a taper or a false reading that came and went. All four are now excuses.
The radio's log counts from 0 at a start as it does at a frame, so the audit sets those fresh counts against the new epochs, and a silence goes on if none is left over.
A device has its 20 s once in each silence and weather, and none of them while it is down. The second judge had the same allowance, and has lost it too.
My first plan was only to drop the restart from the list. That passes a scripted record, and changes nothing in a real one, where the log is reset.

**What it uncovered.** In a silent zone of 20 with 24 kinds of crash, `corridor` broke fallback in 5 before, and in all of them under this audit: it [began its curve from nothing](restart-in-a-silence.md).

**Tests.** The second half of `tests/audit/test_fallback.py`.
