# Inverters re-entered into a spill that had wound up

**Found by** a tester, with generated zones of very unlike devices (310176). After an outage and a fall of the source, a bus was pulled to 0.936 pu.

**Cause.** Under a high source, inverters wait to re-enter, and the ratio goes to -2 with no effect. When the source fell, the buses were just in band, and so seemed to bear that ratio. It was let go by plan, and the inverters arrived first.

**Fix.** A lane that has asked for a spill resets the high side, if a shock takes its own bus into the low guard (`claim/urgent.py`). It does not in a conflict, or beside taps.

| | before | after |
|---|---|---|
| the test's lowest voltage, pu | 0.931 | 0.954 |
| 360 fresh zones of very unlike devices that push a bus out | 4 | 3, and no other verdict changed |
| 160 fresh runs with reversals, half with hardware: broken | 7 | the same 7 |

**Left.** A fall that stops short of the guard gave 0.939 to 0.950 pu. With ideal meters a slide of 5 s is no shock, and gives 0.931.

**Tests.** The last two of `tests/control/test_unlike_devices.py`. The slide is an expected failure.
