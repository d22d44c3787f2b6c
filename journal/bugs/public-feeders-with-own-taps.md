# The public feeders with their own regulators

**How it showed.** 120 random runs of 150 s on the IEEE 34 (most of them), the IEEE 123, EPRI J1 and ckt7 were paired with the rule of 73b29c0, under one audit.
Each drew a fleet, a load and weather. About half had real meters or a wrong swing, and half a crash, a cut or a slow radio.

| runs that broke | 73b29c0 | after the fixes for own taps |
|---|---|---|
| any promise | 50 | 51 |
| voltage | 29 | 32 |
| harm | 8 | 8 |
| fairness | 31 | 28 |

Bus-seconds out of band fell by 11%, and curtailment rose by 4%. The fixes stay: these differences are within chance, and they ended longer breaches on the IEEE 8500.

**Causes.** In the older breaches that were traced:
- On the IEEE 34 at moderate load, two buses beside the source stand at 1.0503 pu. The audit finds that the zone's limit would give 1.0494, so they are not held upstream. The zone's devices are far from their own limits, and do nothing.
- Devices above the IEEE 34's regulators ask for a full spill. The far end says what it can bear, but devices in between help a side that has nothing more to ask for, and on one long line all count as in between. So it followed until it was at 0.939 pu.

In the new ones, a spill ends a few seconds later than it did, a bus waits once too often for the plan, or a guardian spills for a ward beyond a cut.

**Fix.** Beside own regulators, a spent side gets no such help. In 30 paired runs on the IEEE 34, mostly ones that broke a promise, that mended this run and changed no other verdict. No fix was tried for the other causes.

**What failed.** Letting the far end name its district as soon as it objects: alone it left the harm, and with the fix it put a bus out too often.

**Tests.** `test_public_feeders.py`: one for the fix, and four expected failures.
