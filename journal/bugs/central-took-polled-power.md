# The yardstick took polled power for true

**Seen.** With real meters, `compare`'s `central` was out of band for longer than the default rule.

**Cause.** It solved the wires from the powers that inverters show once a second. Its margin allowed for their lag, but not for the poll and the dead time. And it
hurried only after a step within one tick, so in a slide of 3 s it moved at the pace of its slowest device.

**Fix.** It reads the simulator's own powers and taps, allows for the whole delay, and takes 0.01 pu within 10 s for a shock, as the promises do. The wider margin spills no sun.

Longest spell in s, on `pumps` with two feeders, seeds 1 to 3:

| | 1 | 2 | 3 |
|---|---|---|---|
| 3a68a72 | 4.9 | 10.5 | 7.9 |
| true powers, and the whole delay | 3.5 | 9.2 | 5.1 |
| and hurrying whenever a bus is out: dropped, as it is unfair after a small step | 2.7 | 9.0 | 3.7 |
| **or a shock over 10 s** | 2.6 | 9.0 | 3.7 |
| `corridor` at 3a68a72 | 2.8 | 9.5 | 5.7 |

`corridor` still has fewer bus-seconds there, for 1.4 to 2 times the kvarh.

**Test.** `tests/launch/test_central.py`.
