# A regulator went 18 s without news of its section

**Symptom.** In the IEEE 8500's `cloud`, with members and real meters on `fsk150`, customers left the band on 3 seeds of 10. Before [the changes for the IEEE 34](ieee34-harm-on-the-channel.md) none of those seeds did.

**Cause.** In this fleet, phase B has no device for about 1.2 km below `vreg4_b`. The backbones take every listed link for sure, so they spanned that stretch with two links at 0.8 of the range or more, over a crowd of other phases' radios.
In three traced runs the far side's readings stopped at the gap for 15 to 18 s or more.

**Mend.** Where no sure links join a section's own beacons and its regulator, the two best placed radios in the gap become its beacons, whatever their phase. That adds 4 to the 8500's 444.

| 30 paired seeds (7101 to 7120, 7201 to 7210) | runs out of band | longest, s | mean bus-seconds | kvarh | worst place |
|---|---|---|---|---|---|
| 0a5b6a60, before those changes | 5 | 6.8 | 5.0 | 2.8 | 40% |
| after them | 7 | 7.6 | 14.2 | 3.2 | 40% |
| with relays in the gap | 2 | 1.5 | 0.2 | 2.2 | 40% |

So the older code had such spells too, and its ten clean seeds were luck. On 8 seeds each, the 8500's `noon` and EPRI J1 hold the band as before, and the IEEE 34's `noon` is unchanged.

**What failed.**

- Without the regulator's wait for its source side, the three runs were the same.
- The sections' former backbones left 3 runs of 15 out of band.
- Filling the gaps on the way to steppers upstream too took J1's worst place from 39% to 42%, for nothing.
