# The figures anew, after the work on storms and own regulators

**Problem.** Control had changed since [the last figures](final-figures.md), which were of 9b51399.

**Method.** As then, at 9c24ebb, with seeds from 9501. The public feeders were imported with `--seed 9501`, so their fleets are new too.
A row that looked worse was run on the same files and seeds at 0a5b6a6, the commit before these changes.

Three mends came later, and only the rows that they bear on were run again: 0413088 for roofs with no curve, [a second reset](second-reset.md) for `pumps`, and [relays in a gap](../bugs/a-gap-in-a-section.md) for members; be70f3b has all three.
The seeds from 9501 guided the last two, so the manual has those rows from 9521. The campaign was not run again, and nothing was after dfc2509, a mend for restarts beside jobs.

## Against the targets

The longest spell where capacity suffices, in seconds. In brackets are the runs of 20 that broke a promise; the aim is none.

| | target | no channel | `fsk150` |
|---|---|---|---|
| `mostly-dead` | 5 | 3.6 | 4.6 |
| nine tenths dead | 5 | 3.9 | 3.9 (**1** unfair) |
| a slow change of mode | 7 | 3.7 | 4.7 |
| 30% with no curve | 10 | 7.3 (**5** spill needlessly) | 5.2 (**2**, one by such a spill) |
| `blink` | 5 | 4.7 (**1** unfair) | 4.6 |
| `pumps` | 5 | 5.0 (**2**, one by harm) | **6.4** |
| `pumps`, mended, from 9521 | 5 | **9.3** (9533; 9527 has 5.2) | 4.9 |

With 30% bare and no channel, 9520 is out for 70 s, which the audit puts down to capacity.

- On `fsk150` the six reference scenarios, the deaths at the peak and the IEEE 8500 with members keep every promise. `noon` loads its worst place by 17%, and with ideal meters is fair in 4.8 s, for an aim of 6.
- **On `fsk50`, 3 of 120 are unfair:** `split` 9503 and 9506, and `crashes` 9509. On `wisun150` 27 of 36 are, and none breaks another promise.
- `noon:114000` meets its 2 s and 5 s with every promise kept; a tenth dead was run only on `fsk150`. Nothing was run again in `run`.

## What got worse

- **With no curves at all,** `mostly-dead` breaks voltage on 17 seeds of 20, against 11 at 0a5b6a6, and its median spell is 12.8 s, against 10.7. It has a third fewer bus-seconds out, and no needless spill, against 3. Not traced.
- **`noon` with no curves and a dead host curtails 18 kWh,** from 5.5, for a spell of 5.5 s, from 6.8. That is the [trial spill](bare-roofs.md).
- `pumps` 9503 did harm, and the IEEE 8500's cloud with members left the band on 3 seeds of 10. Both were then mended.
- Beside own regulators the IEEE 8500's noon spends 148 kvarh, from 11. That buys a spell of 9.2 s, from 63, and 32 kWh curtailed, from 174.
- `wisun150` is busier: 84% at worst, from 76%. With real meters its `noon` and `split` curtail 5 kWh, from none.
- J1's noon with members and the IEEE 34's with own regulators break promises more often, but about as often at 0a5b6a6 on these fleets.

The rivals move with the fleet too: `local` is out for 3.4 s in the IEEE 8500's cloud, and was for 167 s on the last one.

## The campaign, paired with 3a68a72

| family | first seed | N | broken before | after | mended | new | by harm, before | after | out of reach, before | after |
|---|---|---|---|---|---|---|---|---|---|---|
| `brief` | 9500000 | 800 | 16 | 13 | 3 | 0 | 0 | 0 | 7 | 8 |
| `hardware` | 9500000 | 200 | 18 | 13 | 9 | 4 | 2 | 1 | 1 | 5 |
| `feeders`, own | 9500000 | 150 | 28 | 24 | 6 | 2 | 0 | 1 | 0 | 0 |
| `balanced` | 9501000 | 150 | | 3 | | | | 0 | | 4 |
| `feeders`, members | 9501000 | 100 | | 4 | | | | 0 | | 0 |
| `feeders+hardware` | 9501000 | 100 | | 19 | | | | 1 | | 0 |

No difference passes a sign test, and the aims of 0.5%, 3% and 10% are all missed. The last three families were not paired.
**Most of the change from the last figures is the seeds':** 3a68a72 broke 9, 30 and 43 of those.
The harm is a needless spill (9500026) or a bus pushed out of band (9500104, 9501025), and 9501012 oscillates in fallback. 3a68a72 has none of these four breaches. They were not traced.
`hardware` curtails 81 kWh against 53, and own `feeders` 28 against 42. No run here broke safety or durability.

## Airtime

The worst place on `fsk150` with real meters, as a mean over the seeds.

| | `validate` | simulated | ratio |
|---|---|---|---|
| `big-zone` | 11% | 9% | 1.27 |
| `cloud` | 12% | 12% | 1.00 |
| IEEE 123, noon, member | 19% | 21% | 0.91 |
| IEEE 123, noon, own | 5% | 12% | 0.42 |
| IEEE 123, cloud, member | 19% | 21% | 0.94 |
| IEEE 123, cloud, own | 5% | 8% | 0.64 |
| IEEE 34, noon, member | 27% | 24% | 1.14 |
| IEEE 34, noon, own | 17% | 16% | 1.05 |
| IEEE 34, cloud, member | 21% | 25% | 0.86 |
| IEEE 34, cloud, own | 11% | 19% | 0.57 |
| IEEE 8500, noon, member | 52% | 44% | 1.18 |
| IEEE 8500, noon, own | 20% | 22% | 0.90 |
| IEEE 8500, cloud, member | 45% | 40% | 1.12 |
| IEEE 8500, cloud, own | 20% | 16% | 1.22 |
| J1, noon, member | 51% | 39% | 1.28 |
| J1, noon, own | 22% | 25% | 0.89 |
| J1, cloud, member | 43% | 36% | 1.19 |
| J1, cloud, own | 14% | 21% | 0.68 |
| `noon` | 18% | 17% | 1.07 |

## Every row

Times, shares and loads are the worst seed's; the last five columns are means. A row with no commit is of 9c24ebb.

| scenario | given | rule | commit | seeds | broken | longest s | its median | where capacity suffices | to fair, s | fair | messages | air | bus-s out | kvarh | battery kWh | kWh curtailed | operations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| IEEE 123, cloud | real,fsk150,member | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.6% | 22% | 0 | 0.0 | 0.0 | 0.0 | 1 |
| IEEE 123, cloud | real,fsk150,own | corridor |  | 9501-9503 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 0.7% | 9% | 0 | 0.3 | 0.0 | 0.0 | 10 |
| IEEE 123, noon | real,fsk150,member | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.6% | 23% | 0 | 0.2 | 0.0 | 0.0 | 6 |
| IEEE 123, noon | real,fsk150,own | corridor |  | 9501-9503 | none | 0.0 | 0.0 | 0.0 | 3.9 | 99.74% | 1.1% | 14% | 0 | 10.4 | 1.9 | 0.0 | 1 |
| IEEE 34, cloud | real,fsk150,member | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 10.2% | 25% | 0 | 7.8 | 1.2 | 0.0 | 34 |
| IEEE 34, cloud | real,fsk150,own | corridor |  | 9501-9503 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 5.6% | 19% | 0 | 8.0 | 1.2 | 0.0 | 28 |
| IEEE 34, noon | real,fsk150,member | corridor |  | 9501-9510 | fairness 1/10 | 130.0 | 130.0 | 6.5 | 25.4 | 84.93% | 11.1% | 25% | 372 | 7.7 | 2.1 | 5.6 | 46 |
| IEEE 34, noon | real,fsk150,own | corridor |  | 9501-9503 | voltage 3/3, fairness 3/3 | 130.0 | 130.0 | 7.9 | 35.6 | 84.08% | 6.0% | 16% | 703 | 22.8 | 4.7 | 5.4 | 9 |
| IEEE 34, noon | real,fsk150,own | corridor | 0a5b6a6 | 9501-9503 | voltage 3/3, fairness 3/3 | 130.0 | 130.0 | 7.5 | 34.6 | 80.37% | 9.3% | 36% | 757 | 23.2 | 4.8 | 5.7 | 8 |
| IEEE 8500, cloud | ideal,fsk150,member | corridor |  | 9501-9510 | none | 1.5 | 0.0 | 1.5 | 0.1 | 98.50% | 2.5% | 41% | 3 | 3.8 | 0.6 | 0.0 | 70 |
| IEEE 8500, cloud | real,fsk150,member | corridor |  | 9501-9510 | none | 6.9 | 0.0 | 6.9 | 0.1 | 97.78% | 2.6% | 42% | 26 | 4.1 | 0.7 | 0.0 | 76 |
| IEEE 8500, cloud | real,fsk150,member | corridor | 0a5b6a6 | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 19.0 | 97.58% | 2.5% | 42% | 0 | 2.6 | 0.4 | 0.0 | 72 |
| IEEE 8500, cloud | real,fsk150,member | corridor | be70f3b | 9521-9530 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.5% | 41% | 0 | 2.0 | 0.3 | 0.0 | 72 |
| IEEE 8500, cloud | real,fsk150,own | central |  | 9501-9503 | fairness 3/3 | 3.1 | 3.0 | 3.1 | 20.5 | 97.41% | 0.0% | 0% | 504 | 88.2 | 14.6 | 0.0 | 72 |
| IEEE 8500, cloud | real,fsk150,own | corridor |  | 9501-9503 | fairness 3/3 | 6.3 | 6.2 | 6.3 | 199.7 | 0.70% | 1.3% | 16% | 1,000 | 45.8 | 6.3 | 0.0 | 59 |
| IEEE 8500, cloud | real,fsk150,own | ieee1547 |  | 9501-9503 | voltage 3/3 | 11.1 | 11.0 | 11.1 | 199.8 | 0.48% | 0.0% | 0% | 682 | 22.5 | 0.0 | 0.0 | 61 |
| IEEE 8500, cloud | real,fsk150,own | local |  | 9501-9503 | voltage 3/3 | 3.4 | 3.4 | 3.4 | 82.0 | 8.29% | 0.0% | 0% | 722 | 16.8 | 2.4 | 0.0 | 60 |
| IEEE 8500, cloud | real,fsk150,own | local:filter_s=10 |  | 9501-9503 | none | 7.6 | 7.6 | 7.6 | 146.6 | 6.82% | 0.0% | 0% | 888 | 16.1 | 2.2 | 0.0 | 60 |
| IEEE 8500, cloud | real,fsk150,own | none |  | 9501-9503 | voltage 3/3 | 90.2 | 90.2 | 90.2 | 0.0 | 100.00% | 0.0% | 0% | 10,818 | 0.0 | 0.0 | 0.0 | 60 |
| IEEE 8500, noon | ideal,fsk150,member | corridor |  | 9501-9510 | none | 3.9 | 3.0 | 3.9 | 23.1 | 82.61% | 2.6% | 43% | 818 | 11.7 | 1.9 | 0.0 | 48 |
| IEEE 8500, noon | real,fsk150,member | corridor |  | 9501-9510 | none | 4.5 | 4.0 | 4.5 | 23.9 | 83.10% | 2.6% | 45% | 3,876 | 12.3 | 2.0 | 0.0 | 49 |
| IEEE 8500, noon | real,fsk150,member | corridor | be70f3b | 9521-9530 | none | 4.5 | 4.2 | 4.5 | 24.4 | 83.03% | 2.7% | 46% | 3,901 | 13.5 | 2.2 | 0.0 | 51 |
| IEEE 8500, noon | real,fsk150,own | central |  | 9501-9503 | voltage 3/3, fairness 3/3, harm 3/3 | 32.4 | 32.4 | 32.4 | 31.9 | 76.76% | 0.0% | 0% | 28,871 | 181.8 | 41.0 | 95.6 | 105 |
| IEEE 8500, noon | real,fsk150,own | corridor |  | 9501-9503 | voltage 3/3, fairness 3/3 | 9.2 | 9.2 | 9.2 | 99.3 | 1.21% | 1.5% | 23% | 30,314 | 148.3 | 25.3 | 31.6 | 50 |
| IEEE 8500, noon | real,fsk150,own | ieee1547 |  | 9501-9503 | voltage 3/3, harm 3/3 | 91.1 | 75.2 | 91.1 | 99.3 | 1.10% | 0.0% | 0% | 123,373 | 93.0 | 0.0 | 44.8 | 18 |
| IEEE 8500, noon | real,fsk150,own | local |  | 9501-9503 | voltage 3/3, harm 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.05% | 0.0% | 0% | 171,675 | 94.8 | 20.6 | 44.1 | 7 |
| IEEE 8500, noon | real,fsk150,own | local:filter_s=10 |  | 9501-9503 | voltage 3/3 | 27.0 | 26.8 | 27.0 | 99.3 | 1.69% | 0.0% | 0% | 88,921 | 122.8 | 19.3 | 5.6 | 26 |
| IEEE 8500, noon | real,fsk150,own | none |  | 9501-9503 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 0.0 | 100.00% | 0.0% | 0% | 255,094 | 0.0 | 0.0 | 0.0 | 26 |
| IEEE 8500, noon | real,links,member | ieee1547 |  | 9501-9503 | none | 4.0 | 3.9 | 4.0 | 99.3 | 1.67% | 8.9% |  | 3,427 | 7.1 | 0.0 | 0.8 | 64 |
| IEEE 8500, noon | real,links,member | none |  | 9501-9503 | voltage 3/3 | 12.3 | 12.0 | 12.3 | 0.0 | 100.00% | 5.2% |  | 6,452 | 0.0 | 0.0 | 0.0 | 50 |
| J1, cloud | real,fsk150,member | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 6.4% | 37% | 0 | 0.8 | 0.1 | 0.0 | 14 |
| J1, cloud | real,fsk150,member | corridor | be70f3b | 9521-9530 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 6.3% | 36% | 0 | 0.5 | 0.1 | 0.0 | 14 |
| J1, cloud | real,fsk150,own | corridor |  | 9501-9503 | fairness 2/3 | 3.6 | 2.4 | 3.6 | 3.4 | 99.57% | 3.4% | 21% | 5 | 10.9 | 1.6 | 0.0 | 31 |
| J1, noon | real,fsk150,member | corridor |  | 9501-9510 | fairness 2/10 | 3.0 | 2.2 | 3.0 | 32.7 | 87.71% | 6.7% | 40% | 245 | 3.7 | 0.6 | 0.0 | 23 |
| J1, noon | real,fsk150,member | corridor | 0a5b6a6 | 9501-9510 | fairness 1/10 | 2.4 | 2.0 | 2.4 | 24.4 | 88.35% | 7.0% | 41% | 213 | 3.8 | 0.6 | 0.0 | 22 |
| J1, noon | real,fsk150,member | corridor | be70f3b | 9521-9530 | none | 3.0 | 2.2 | 3.0 | 24.2 | 88.15% | 6.7% | 41% | 235 | 3.9 | 0.6 | 0.0 | 22 |
| J1, noon | real,fsk150,own | corridor |  | 9501-9503 | fairness 3/3, voltage 1/3 | 6.1 | 4.3 | 6.1 | 41.2 | 77.48% | 3.9% | 25% | 690 | 51.4 | 7.7 | 0.4 | 33 |
| `big-zone` | ideal,fsk150 | corridor |  | 9501-9510 | none | 0.8 | 0.8 | 0.8 | 2.9 | 98.15% | 0.7% | 9% | 1,375 | 289.0 | 50.6 | 0.3 | 0 |
| `big-zone` | ideal,fsk50 | corridor |  | 9501-9510 | none | 0.8 | 0.8 | 0.8 | 3.1 | 97.84% | 0.5% | 20% | 1,375 | 289.5 | 50.7 | 0.3 | 0 |
| `big-zone` | ideal,wisun150 | corridor |  | 9501-9503 | none | 0.5 | 0.5 | 0.5 | 26.7 | 95.76% | 0.5% | 48% | 3 | 283.5 | 49.7 | 0.0 | 0 |
| `big-zone` | real,fsk150 | corridor |  | 9501-9510 | none | 3.7 | 3.6 | 3.7 | 9.6 | 93.84% | 0.7% | 9% | 5,938 | 286.4 | 50.4 | 0.0 | 0 |
| `big-zone` | real,fsk50 | corridor |  | 9501-9510 | none | 3.6 | 3.5 | 3.6 | 11.8 | 91.83% | 0.5% | 21% | 5,660 | 287.0 | 50.5 | 0.2 | 0 |
| `big-zone` | real,wisun150 | corridor |  | 9501-9503 | none | 3.0 | 3.0 | 3.0 | 11.8 | 92.06% | 0.5% | 38% | 5,715 | 271.3 | 47.9 | 2.0 | 0 |
| `blink` | as written | corridor | 3a68a72 | 9501-9520 | voltage 1/20 | 19.8 | 5.8 | 9.4 | 25.2 | 89.11% | 6.6% |  | 587 | 16.3 | 23.6 | 0.0 | 0 |
| `blink` | fsk150 | corridor |  | 9501-9520 | none | 4.6 | 3.1 | 4.6 | 27.4 | 81.81% | 1.8% | 9% | 386 | 17.2 | 25.8 | 0.0 | 0 |
| `blink` | links | corridor |  | 9501-9520 | fairness 1/20 | 4.7 | 3.3 | 4.7 | 28.1 | 71.93% | 7.0% |  | 400 | 17.6 | 26.6 | 0.0 | 0 |
| `blink` | links | corridor | 0a5b6a6 | 9501-9520 | fairness 1/20 | 4.7 | 3.3 | 4.7 | 28.1 | 71.93% | 7.0% |  | 400 | 17.6 | 26.6 | 0.0 | 0 |
| `cloud` | as written | corridor |  | 9501-9503 | none | 0.0 | 0.0 | 0.0 | 0.3 | 99.98% | 5.3% |  | 0 | 343.3 | 57.4 | 0.0 | 0 |
| `cloud` | ideal,fsk150 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.1% | 11% | 0 | 305.8 | 51.0 | 0.0 | 0 |
| `cloud` | ideal,fsk50 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.6% | 20% | 0 | 310.8 | 51.9 | 0.0 | 0 |
| `cloud` | ideal,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 0.0 | 0.0 | 0.0 | 2.0 | 99.88% | 1.4% | 48% | 0 | 429.1 | 71.8 | 0.0 | 0 |
| `cloud` | real,fsk150 | central |  | 9501-9503 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 0.0% | 0% | 0 | 177.6 | 29.7 | 0.0 | 0 |
| `cloud` | real,fsk150 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.5% | 12% | 0 | 324.8 | 54.3 | 0.0 | 0 |
| `cloud` | real,fsk150 | ieee1547 |  | 9501-9503 | voltage 3/3 | 69.9 | 69.9 | 69.9 | 164.1 | 30.45% | 0.0% | 0% | 1,567 | 154.1 | 0.0 | 0.0 | 0 |
| `cloud` | real,fsk150 | local |  | 9501-9503 | voltage 3/3 | 5.1 | 5.0 | 5.1 | 139.5 | 45.15% | 0.0% | 0% | 17 | 124.7 | 19.2 | 0.0 | 0 |
| `cloud` | real,fsk150 | none |  | 9501-9503 | voltage 3/3 | 98.7 | 98.7 | 98.7 | 0.0 | 100.00% | 0.0% | 0% | 170,416 | 0.0 | 0.0 | 0.0 | 0 |
| `cloud` | real,fsk50 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.0% | 22% | 0 | 328.3 | 54.8 | 0.0 | 0 |
| `cloud` | real,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 0.0 | 0.0 | 0.0 | 15.2 | 99.58% | 1.6% | 50% | 0 | 445.9 | 74.6 | 0.0 | 0 |
| `crashes` | ideal,fsk150 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 21.1 | 99.93% | 2.1% | 11% | 0 | 308.8 | 51.4 | 0.0 | 0 |
| `crashes` | ideal,fsk50 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 21.1 | 99.92% | 1.6% | 20% | 0 | 315.4 | 52.5 | 0.0 | 0 |
| `crashes` | ideal,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 0.0 | 0.0 | 0.0 | 23.0 | 99.70% | 1.4% | 49% | 0 | 428.6 | 71.5 | 0.0 | 0 |
| `crashes` | real,fsk150 | corridor |  | 9501-9510 | none | 0.0 | 0.0 | 0.0 | 21.3 | 99.82% | 2.5% | 12% | 0 | 329.1 | 54.9 | 0.0 | 0 |
| `crashes` | real,fsk50 | corridor |  | 9501-9510 | fairness 1/10 | 0.0 | 0.0 | 0.0 | 21.6 | 99.81% | 2.0% | 23% | 0 | 332.0 | 55.3 | 0.0 | 0 |
| `crashes` | real,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 0.0 | 0.0 | 0.0 | 31.0 | 99.63% | 1.6% | 54% | 0 | 443.3 | 74.0 | 0.0 | 0 |
| `mostly-dead` | as written | corridor | 3a68a72 | 9501-9520 | voltage 20/20, harm 2/20, fairness 4/20 | 79.3 | 79.3 | 20.7 | 31.8 | 87.76% | 8.4% |  | 7,196 | 33.5 | 10.1 | 33.8 | 0 |
| `mostly-dead` | fsk150 | corridor |  | 9501-9520 | none | 4.6 | 3.5 | 4.6 | 13.4 | 89.66% | 1.9% | 9% | 1,947 | 83.3 | 6.0 | 0.2 | 0 |
| `mostly-dead` | fsk150,crash=0.9 | corridor |  | 9501-9520 | fairness 1/20 | 3.9 | 3.5 | 3.9 | 39.8 | 81.96% | 1.3% | 6% | 1,703 | 82.1 | 2.2 | 0.2 | 0 |
| `mostly-dead` | fsk150,mode-change=5.9 | corridor |  | 9501-9520 | none | 4.7 | 3.7 | 4.7 | 13.6 | 89.57% | 1.9% | 8% | 2,095 | 83.1 | 6.0 | 0.2 | 0 |
| `mostly-dead` | fsk150,no-curve=0.3 | corridor |  | 9501-9520 | harm 1/20, fairness 2/20 | 5.2 | 4.2 | 5.2 | 23.1 | 88.22% | 2.0% | 10% | 2,508 | 70.6 | 6.6 | 5.1 | 0 |
| `mostly-dead` | fsk150,no-curve=0.3 | corridor | 0413088 | 9501-9520 | harm 1/20, fairness 1/20 | 5.2 | 4.4 | 5.2 | 25.4 | 88.30% | 2.1% | 10% | 2,571 | 70.7 | 6.6 | 5.0 | 0 |
| `mostly-dead` | fsk150,no-curve=1 | corridor | 0413088 | 9501-9520 | voltage 17/20 | 79.3 | 12.8 | 16.1 | 25.9 | 83.17% | 2.3% | 13% | 4,827 | 34.0 | 11.2 | 41.0 | 0 |
| `mostly-dead` | fsk150,no-curve=1 | corridor | 0a5b6a6 | 9501-9520 | voltage 11/20, harm 3/20, fairness 1/20 | 79.3 | 10.7 | 12.5 | 31.6 | 77.96% | 2.0% | 10% | 7,128 | 34.0 | 11.6 | 43.9 | 0 |
| `mostly-dead` | links | corridor |  | 9501-9520 | none | 3.6 | 3.3 | 3.6 | 30.8 | 91.74% | 7.9% |  | 1,961 | 82.5 | 5.8 | 0.6 | 0 |
| `mostly-dead` | links,crash=0.9 | corridor |  | 9501-9520 | none | 3.9 | 3.5 | 3.9 | 32.4 | 93.37% | 4.6% |  | 1,688 | 81.2 | 1.9 | 0.2 | 0 |
| `mostly-dead` | links,mode-change=5.9 | corridor |  | 9501-9520 | none | 3.7 | 3.4 | 3.7 | 30.8 | 90.85% | 7.9% |  | 2,105 | 82.4 | 5.8 | 0.7 | 0 |
| `mostly-dead` | links,no-curve=0.3 | corridor |  | 9501-9520 | harm 5/20 | 70.4 | 4.0 | 7.5 | 31.0 | 90.43% | 8.6% |  | 2,546 | 69.9 | 6.4 | 5.3 | 0 |
| `mostly-dead` | links,no-curve=0.3 | corridor | 0413088 | 9501-9520 | harm 5/20, fairness 1/20 | 70.1 | 4.2 | 7.3 | 32.2 | 90.37% | 8.6% |  | 2,581 | 69.9 | 6.4 | 5.2 | 0 |
| `noon:114000` | fsk150,dead=1+24+31/33 | corridor |  | 9501-9503 | none | 1.0 | 0.9 | 1.0 | 6.9 | 97.94% | 2.5% | 18% | 65,972 | 8,345.5 | 1,351.4 | 0.6 | 0 |
| `noon:114000` | fsk150,dead=11/33 | corridor |  | 9501-9503 | none | 1.3 | 1.0 | 1.3 | 15.8 | 96.18% | 2.3% | 17% | 64,230 | 7,952.8 | 1,070.0 | 0.5 | 0 |
| `noon:114000` | fsk150,dead=3/33 | corridor |  | 9501-9503 | none | 1.1 | 0.9 | 1.1 | 7.5 | 97.94% | 2.5% | 19% | 65,977 | 8,322.0 | 1,346.5 | 0.5 | 0 |
| `noon:114000` | links,dead=11/33 | corridor |  | 9501-9503 | none | 1.2 | 0.9 | 1.2 | 18.8 | 97.48% | 9.1% |  | 48,313 | 8,235.2 | 1,143.9 | 0.3 | 0 |
| `noon` | as written | corridor |  | 9501-9503 | none | 0.8 | 0.8 | 0.8 | 10.6 | 94.95% | 8.9% |  | 4,697 | 926.1 | 156.2 | 0.1 | 0 |
| `noon` | ideal,fsk150 | corridor |  | 9501-9510 | none | 0.9 | 0.9 | 0.9 | 4.8 | 97.99% | 2.8% | 17% | 6,553 | 863.4 | 145.4 | 0.1 | 0 |
| `noon` | ideal,fsk150,down=1/3 | corridor |  | 9501-9510 | none | 1.4 | 0.9 | 1.4 | 9.8 | 94.64% | 2.7% | 18% | 6,349 | 857.5 | 133.3 | 0.1 | 0 |
| `noon` | ideal,fsk50 | corridor |  | 9501-9510 | none | 0.9 | 0.9 | 0.9 | 7.9 | 96.64% | 2.2% | 30% | 6,638 | 901.6 | 152.1 | 0.1 | 0 |
| `noon` | ideal,wisun150 | corridor |  | 9501-9503 | fairness 2/3 | 1.2 | 1.2 | 1.2 | 30.2 | 89.94% | 2.0% | 83% | 4,501 | 1,012.9 | 171.7 | 0.3 | 0 |
| `noon` | real | corridor |  | 9501-9503 | none | 3.1 | 3.1 | 3.1 | 12.3 | 93.01% | 9.6% |  | 16,785 | 964.3 | 163.5 | 0.0 | 0 |
| `noon` | real,down=1/3 | corridor |  | 9501-9503 | none | 3.1 | 3.0 | 3.1 | 14.6 | 85.77% | 9.6% |  | 15,190 | 947.8 | 152.0 | 0.3 | 0 |
| `noon` | real,fsk150 | central |  | 9501-9503 | none | 4.4 | 4.4 | 4.4 | 7.4 | 96.46% | 0.0% | 0% | 29,070 | 627.0 | 105.1 | 0.0 | 0 |
| `noon` | real,fsk150 | corridor |  | 9501-9510 | none | 3.5 | 3.4 | 3.5 | 11.3 | 94.48% | 2.8% | 17% | 23,873 | 907.6 | 153.5 | 0.0 | 0 |
| `noon` | real,fsk150 | ieee1547 |  | 9501-9503 | voltage 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.62% | 0.0% | 0% | 216,835 | 447.2 | 0.0 | 1.3 | 0 |
| `noon` | real,fsk150 | local |  | 9501-9503 | none | 4.4 | 4.4 | 4.4 | 99.3 | 1.43% | 0.0% | 0% | 35,058 | 482.7 | 68.9 | 3.3 | 0 |
| `noon` | real,fsk150 | none |  | 9501-9503 | voltage 3/3 | 99.3 | 99.3 | 99.3 | 0.0 | 100.00% | 0.0% | 0% | 1,189,614 | 0.0 | 0.0 | 0.0 | 0 |
| `noon` | real,fsk150,blackout=50 | corridor |  | 9501-9503 | none | 5.4 | 5.3 | 5.4 | 17.9 | 99.87% | 2.8% | 17% | 41,438 | 777.0 | 126.0 | 0.2 | 0 |
| `noon` | real,fsk150,down=1/3 | corridor |  | 9501-9510 | none | 3.9 | 3.5 | 3.9 | 13.0 | 88.58% | 2.7% | 19% | 22,581 | 909.0 | 144.8 | 0.2 | 0 |
| `noon` | real,fsk150,down=1/3,no-curve=1 | corridor |  | 9501-9510 | none | 4.9 | 4.7 | 4.9 | 16.2 | 86.43% | 3.0% | 19% | 28,076 | 860.5 | 149.8 | 22.7 | 0 |
| `noon` | real,fsk150,down=1/3,no-curve=1 | corridor | 0413088 | 9501-9510 | none | 5.5 | 4.8 | 5.5 | 15.4 | 86.72% | 3.0% | 20% | 28,212 | 861.7 | 149.5 | 18.3 | 0 |
| `noon` | real,fsk150,down=100/1000 | corridor |  | 9501-9510 | none | 3.5 | 3.4 | 3.5 | 12.5 | 90.28% | 2.8% | 18% | 23,478 | 911.1 | 152.0 | 0.1 | 0 |
| `noon` | real,fsk150,down=100/1000,no-curve=1 | corridor | 0413088 | 9501-9510 | none | 4.1 | 3.8 | 4.1 | 19.6 | 89.04% | 3.0% | 18% | 24,680 | 910.5 | 154.9 | 6.0 | 0 |
| `noon` | real,fsk150,loss=0.6 | corridor |  | 9501-9503 | none | 3.4 | 3.4 | 3.4 | 12.3 | 92.99% | 2.6% | 18% | 23,521 | 927.9 | 157.2 | 0.6 | 0 |
| `noon` | real,fsk50 | corridor |  | 9501-9510 | none | 3.5 | 3.4 | 3.5 | 14.2 | 92.55% | 2.2% | 31% | 23,684 | 917.6 | 155.4 | 1.1 | 0 |
| `noon` | real,wisun150 | corridor |  | 9501-9503 | fairness 2/3 | 3.4 | 3.3 | 3.4 | 29.3 | 87.16% | 2.0% | 80% | 17,397 | 1,011.8 | 172.5 | 4.5 | 0 |
| `pumps` | as written | corridor | 3a68a72 | 9521-9540 | voltage 2/20, fairness 2/20 | 15.8 | 8.0 | 15.8 | 31.4 | 76.49% | 15.2% |  | 2,455 | 207.0 | 36.6 | 0.1 | 0 |
| `pumps` | fsk150 | corridor |  | 9501-9520 | none | 6.4 | 3.4 | 6.4 | 21.1 | 78.32% | 2.5% | 12% | 1,237 | 200.1 | 35.3 | 0.0 | 0 |
| `pumps` | fsk150 | corridor | 0a5b6a6 | 9501-9520 | voltage 1/20, fairness 3/20 | 12.5 | 3.5 | 12.5 | 31.3 | 76.09% | 2.5% | 12% | 1,273 | 202.2 | 35.7 | 0.0 | 0 |
| `pumps` | fsk150 | corridor | be70f3b | 9521-9540 | none | 4.9 | 3.7 | 4.9 | 28.0 | 78.92% | 2.3% | 12% | 1,337 | 201.3 | 36.1 | 0.0 | 0 |
| `pumps` | links | corridor |  | 9501-9520 | voltage 1/20, fairness 2/20, harm 1/20 | 14.2 | 3.7 | 5.0 | 32.3 | 74.36% | 14.9% |  | 1,352 | 204.0 | 36.2 | 0.0 | 0 |
| `pumps` | links | corridor | 0a5b6a6 | 9501-9520 | voltage 1/20, fairness 1/20 | 18.1 | 3.6 | 6.7 | 31.7 | 75.43% | 14.9% |  | 1,374 | 206.0 | 36.4 | 0.0 | 0 |
| `pumps` | links | corridor | be70f3b | 9521-9540 | none | 9.3 | 3.9 | 9.3 | 29.1 | 76.63% | 14.7% |  | 1,481 | 203.1 | 36.5 | 0.0 | 0 |
| `short` | ideal,fsk150 | corridor |  | 9501-9510 | none | 50.0 | 50.0 | 9.5 | 4.0 | 99.95% | 2.2% | 11% | 13,840 | 408.9 | 72.2 | 0.0 | 0 |
| `short` | ideal,fsk50 | corridor |  | 9501-9510 | none | 50.0 | 50.0 | 9.8 | 28.7 | 99.94% | 1.6% | 20% | 13,839 | 416.1 | 74.1 | 0.0 | 0 |
| `short` | ideal,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 50.0 | 50.0 | 3.6 | 27.5 | 99.78% | 1.4% | 51% | 13,655 | 572.0 | 101.0 | 0.0 | 0 |
| `short` | real,fsk150 | corridor |  | 9501-9510 | none | 50.0 | 50.0 | 8.7 | 11.2 | 99.88% | 2.5% | 12% | 14,005 | 433.0 | 76.6 | 0.0 | 0 |
| `short` | real,fsk50 | corridor |  | 9501-9510 | none | 50.0 | 50.0 | 8.7 | 11.2 | 99.88% | 2.0% | 23% | 14,009 | 439.1 | 77.5 | 0.0 | 0 |
| `short` | real,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 50.0 | 50.0 | 9.4 | 22.2 | 99.33% | 1.7% | 53% | 13,766 | 597.4 | 105.2 | 0.0 | 0 |
| `split` | ideal,fsk150 | corridor |  | 9501-9510 | none | 0.9 | 0.9 | 0.9 | 4.4 | 97.30% | 2.8% | 17% | 6,599 | 1,014.4 | 170.2 | 0.1 | 0 |
| `split` | ideal,fsk50 | corridor |  | 9501-9510 | fairness 2/10 | 0.9 | 0.9 | 0.9 | 11.7 | 96.27% | 2.3% | 31% | 6,637 | 1,044.9 | 175.8 | 0.1 | 0 |
| `split` | ideal,wisun150 | corridor |  | 9501-9503 | fairness 3/3 | 1.3 | 1.2 | 1.3 | 32.0 | 88.62% | 2.1% | 84% | 4,991 | 1,203.2 | 203.4 | 0.3 | 0 |
| `split` | real,fsk150 | corridor |  | 9501-9510 | none | 3.4 | 3.4 | 3.4 | 12.9 | 91.44% | 2.9% | 18% | 23,882 | 1,076.6 | 181.9 | 0.2 | 0 |
| `split` | real,fsk50 | corridor |  | 9501-9510 | none | 3.5 | 3.4 | 3.5 | 14.3 | 89.55% | 2.3% | 33% | 23,406 | 1,090.2 | 184.4 | 1.8 | 0 |
| `split` | real,wisun150 | corridor |  | 9501-9503 | fairness 2/3 | 3.4 | 3.3 | 3.4 | 70.0 | 84.95% | 2.1% | 84% | 18,920 | 1,211.3 | 206.1 | 5.7 | 0 |
| `storm` | as written | corridor | be70f3b | 9501-9503 | none | 98.9 | 98.9 | 5.6 | 29.5 | 95.49% | 1.1% | 19% | 345,863 | 1,202.8 | 182.1 | 0.0 | 0 |

## Once each in `run`

On `fsk150`, at 4d730e0e, each on three cores of its own. The storms are of seed 9561, with real meters; the others are as written. None broke a promise.

| | `noon` | `crashes` | `mostly-dead` | `blink` | `pumps` |
|---|---|---|---|---|---|
| longest spell, s | 0.9 | 0 | 3.8 | 3.1 | 3.8 |
