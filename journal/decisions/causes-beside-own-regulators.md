# Why generated feeders with own regulators break promises (open)

`feeders` 9700000 to 9700149 at 013e30c1: 25 break one. These were sorted by plots of voltage, ratio and taps.

| cause | seeds | their last digits |
|---|---|---|
| The zone gives up its common ratio, often in a shock | 8 | 4, 16, 48, 70, 87, 105, 108, 125 |
| An underrated swing makes the plan overshoot, let go too far, and claim the present | 6 | 17, 47, 73, 76, 89, 103 |
| The vars close a capacitor, which is no shock | 4 | 44, 54, 96, 100 |
| They set off a tap | 3 | 26, 66, 101 |
| A biased sensor and an underrated swing pull a phase to 0.93 pu | 1 | 74 |
| A strong zone's claims trail a quick cloud | 1 | 118 |
| A silence, or its end | 2 | 36, 78 |

Only the breach of voltage in 48 is [mended](../bugs/taps-passed-for-no-load.md).

**Tried.** Letting go more slowly, `release_share=0.25`, for the second row: 3 mended and 5 new.

**Needless spills.** In 9700087 and 900114 the group is one silent roof, and in 900039 an island of two or three. Each holds a bus that would be at 1.045 to 1.049 pu without its own spill, and cannot tell how little that does. No fix was tried.
