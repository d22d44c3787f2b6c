# A set-point faded in the record after a retirement

**Found by** outside testing: `cells/rig/load.py` flagged "driven while retired" on 3 of 10 seeds. The output was 0 throughout.

**Cause.** A grid process that restarts can learn of a retirement from a host, with no command. It cleared only set-points that it had inherited in the last 25 s, and of those not the vars of a standby curve. The rest faded at the device's ramp.

**Fix.** A lapsed set-point of a device that is not enrolled is 0 at once, however the retirement came. One that follows its own settings keeps those.

**Test.** `grid/test_standby.py`.
