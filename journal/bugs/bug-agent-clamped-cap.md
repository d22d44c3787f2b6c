# A cap that the inverter clamped stayed for good

**Found** by a tester: clamped-cap-stays-for-good. A roof whose `WMax` goes no lower than 600 W was cut to 0, and its link dropped just after that write. It gave 600 of 5400 W after a raise, and after its release.

**Cause.** A value that the inverter makes up is taken back only if no request fails. Otherwise it passes for the installer's.

**Tried, and undone.** After a failed write of an agent's cap, whatever the next read showed counted as the agent's. That mended the case, though not a death of the box.
A second tester then had an installer set 2000 W during such an outage, and the release raised it to 6000 W.

To believe only small values would narrow that, but an installer can set the very value of a clamp, and the registers are then the same. A cap that stays low is safer than one that is lifted, so it is **still open**.

**Test.** `tests/agent/test_clamped_caps.py` pins it, and guards the installer's cap.
