# A cap that the inverter clamped stayed for good

**Found** by a tester: clamped-cap-stays-for-good. A roof whose `WMax` goes no lower than 600 W was cut to 0, and its link dropped just after that write. It gave 600 of 5400 W after a raise, and after its release.

**Cause.** A value that the inverter makes up was taken back only if no request failed. Otherwise it passed for the installer's.

**Fix.** After a failed write of an agent's cap, whatever new value the next read shows is the agent's. The next note of that cap stores it.

**Cost.** A cap that an installer sets during such an outage is undone. The outage must begin within the few requests of that write.

**Still open** if the box dies before it has stored that. These were weighed, and not built:

| way | against it |
|---|---|
| Any value between the last two of the record is the agent's | An installer's new cap under any cut would be lifted, which is worse than a roof that gives too little. |
| Note that each write was read back | A box may change its note only every few seconds, so the next cut or pause would wait for that on every inverter. |

**Test.** `tests/agent/test_clamped_caps.py`.
