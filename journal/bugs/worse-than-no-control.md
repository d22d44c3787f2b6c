# Worse than no control

**How it showed.** On the IEEE 8500 at noon with its own regulators, a crash of 10 s left 1.27 pu, where no control peaks at 1.13. With real meters the far end sagged to 0.88.

**Cause.** Once the zone gave up, every device absorbed along a curve that starts far inside the band. The regulators tapped up against 5 Mvar, and the capacitors closed on it. When the inverters went neutral, nothing opposed them.

The feeder at rest, at a quarter load in full sun, with every roof doing the same:

| vars | spill | highest, pu | buses over 1.05 | highest after a crash |
|---|---|---|---|---|
| 0 | 0 | 1.112 | 2,188 | 1.112 |
| 0 | 30% | 1.096 | 1,502 | 1.112 |
| 0 | 60% | 1.082 | 494 | 1.123 |
| 5% | 0 | 1.148 | 2,100 | 1.153 |
| 40% | 60% | 1.059 | 513 | 1.185 |

So there is no useful share of vars to stay under: 5% already closes a capacitor. A spill only takes the switches where a cloud would.

**Fix.** Commissioning marks a feeder whose vars backfire. There a zone that has given up drops its high curve, and only a device whose bus is at the limit acts: sun first, vars last.
`test_where_vars_backfire_a_crash_is_no_worse_than_no_control` shows it. Droop also quickens only while its voltage does not follow.

One seed each, before and after:

| IEEE 8500 | range, pu | bus-seconds out | sun curtailed |
|---|---|---|---|
| noon, crash at 125 s | 0.974 to 1.271; 0.980 to 1.123 | 51,000; 56,000 | 7%; 48% |
| noon, real meters | 0.877 to 1.194; 0.980 to 1.123 | not counted; 88,000 | not counted; 50% |
| cloud | to 1.063 in both | 164; 1,800 | 0; 5% |
| 15 minutes of broken cloud | to 1.097 in both | 11,000; 49,000 | 3%; 43% |

No control leaves 262,000 bus-seconds at noon. The price is high, and was paid because 1.27 pu damages equipment and harm ranks first.

**What failed.** A fifth or a half of the vars along with the spill: the crash reached 1.19 and 1.20 pu. Letting go at droop's usual pace: the phases rang against each other by 0.01 pu every 5 s, so a spill now holds over 0.007 pu of slack and eases slowly.

[Spilling first at full load](spilling-first-at-full-load.md) has its side effects. [Wound-up taps](wound-up-taps.md) has other feeders, and what is still open.
