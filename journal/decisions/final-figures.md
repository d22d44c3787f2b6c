# The final figures, on fresh seeds

**Problem.** The manual's figures were of a dozen commits, mostly with ideal meters, no channel, and seeds that had guided changes.

**Method.** Control was frozen at 9b51399, and `benchmarks/conditions.py` then ran seeds from 9401, which nobody had used. Its help explains the conditions.
`blink`, `pumps` and `mostly-dead` have real meters as written, and a folder from `make_storms.py --seed N` for each seed. On the other scenarios a seed moves only the radio, the noise and the deaths, so ten seeds are not ten grids.
The releases ran under their own Python and their own audit, and each imported the public feeders itself, with the same fleet.

## What the fresh seeds found

- **Targets that held on earlier seeds are just missed.** `mostly-dead` had a worst spell of 4.7 s. Now 2 of 20 seeds pass 5 s (9402 and 9420), and 3 of 20 with nine tenths dead. `pumps` passes it on 3 of 20 on `fsk150`.
- **The channel does harm on the IEEE 34.** With members and real meters, 3 of 10 noons push a bus out of band, one from 1.027 to 0.933 pu. With no channel, three of three keep every promise, under either release. Not traced.
- **Members jam the channel beside a rule with no radio:** a load of 87 to 130% on the IEEE 8500, against 50% under `corridor`. Those rows would have flattered us, so the headline gives that rival no shared channel.
- **`local` fails on the IEEE 8500 with real meters,** which would have flattered us too. With `filter_s=10`, the only other value tried, it beats `corridor` beside own regulators by far.
- **Two false alarms.** Of 2,000 fault schedules from seed 9400000, 9400670 and 9401640 had a command past the ramp limit. The drill's judge did not count a restarted controller's ramp from the inverter's output. Both pass since 492149c, which changed only the judge; the other 1,998 were not run again.
- **Switching is weaker than it looked.** `switching_targets.py --first 9402000` keeps every promise in 41 of 50 runs, and 42 on `fsk150`; seeds from 43001 gave 48 and 47, at an earlier commit. Seed 9402038 broke safety, by a command of about 0.1 W on a dead bus.
- `validate` predicts 17% for the IEEE 34 at noon, where the load is 37%: just past a factor of two.
- `central` is slower than `corridor` at `noon`. It gives the least ratio that holds the band, through the same slow inverters, so it is a yardstick for effort and not for time.

## The campaign, paired with 3a68a72

Each release drew the seeds itself, with no channel. Traits and sizes agree in all 1,150 of the first three rows, and the written tables were equal in the one seed of each that was compared.

| family | first seed | N | broken before | after | mended | new | by harm, before | after |
|---|---|---|---|---|---|---|---|---|
| `brief` | 9400000 | 800 | 9 | 8 | 1 | 0 | 3 | 2 |
| `hardware` | 9400000 | 200 | 30 | 28 | 7 | 5 | 3 | 4 |
| `feeders`, own | 9400000 | 150 | 43 | 44 | 0 | 1 | 1 | 0 |
| `balanced` | 9401000 | 150 | 4 | 4 | 0 | 0 | 0 | 0 |
| `feeders`, members | 9401000 | 100 | 4 | 5 | 0 | 1 | 0 | 1 |
| `feeders+hardware` | 9401000 | 100 | 24 | 20 | 4 | 0 | 7 | 6 |

No difference passes a sign test. The aims for the first three were 0.5%, 3% and 10%, with no harm, and all are missed.
The harm in `brief` is a needless spill (9400075, 9400466). In `hardware` it is one too (9400199), or a bus pushed out of band (9400031, 9400082, 9400138).

## Every row

Times, shares and loads are the worst seed's; the last five columns are means. A row with no release is of 9b51399.

| scenario | given | rule | release | seeds | broken | longest s | its median | where capacity suffices | to fair, s | fair | messages | air | bus-s out | kvarh | battery kWh | kWh curtailed | operations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| IEEE 123, cloud | real,fsk150,member | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.8% | 25% | 0 | 0.0 | 0.0 | 0.0 | 0 |
| IEEE 123, cloud | real,fsk150,own | corridor |  | 3 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 0.8% | 9% | 0 | 0.4 | 0.1 | 0.0 | 9 |
| IEEE 123, noon | real,fsk150,member | corridor |  | 10 | none | 1.5 | 1.1 | 1.5 | 21.5 | 95.16% | 2.0% | 27% | 5 | 0.5 | 0.1 | 0.0 | 13 |
| IEEE 123, noon | real,fsk150,own | corridor |  | 3 | none | 2.9 | 2.8 | 2.9 | 7.6 | 99.32% | 1.0% | 13% | 12 | 18.3 | 3.4 | 0.0 | 0 |
| IEEE 34, cloud | real,fsk150,member | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 17.6 | 99.96% | 17.7% | 55% | 0 | 8.7 | 1.3 | 0.0 | 27 |
| IEEE 34, cloud | real,fsk150,own | corridor |  | 3 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 9.3% | 45% | 0 | 6.9 | 1.1 | 0.0 | 28 |
| IEEE 34, noon | ideal,fsk150,member | corridor |  | 3 | fairness 1/3 | 130.0 | 130.0 | 7.8 | 30.5 | 84.04% | 18.1% | 52% | 315 | 7.3 | 1.6 | 5.3 | 49 |
| IEEE 34, noon | real,fsk150,member | corridor |  | 10 | fairness 7/10, voltage 4/10, harm 3/10 | 130.0 | 130.0 | 21.4 | 99.3 | 72.03% | 21.6% | 61% | 457 | 7.1 | 1.6 | 5.2 | 69 |
| IEEE 34, noon | real,fsk150,own | corridor |  | 3 | fairness 3/3, voltage 1/3 | 130.0 | 130.0 | 7.9 | 32.8 | 86.24% | 9.3% | 39% | 586 | 22.2 | 4.6 | 6.7 | 8 |
| IEEE 34, noon | real,links,member | corridor |  | 3 | none | 130.0 | 130.0 | 5.9 | 23.7 | 89.19% | 21.4% |  | 356 | 7.2 | 1.6 | 5.0 | 52 |
| IEEE 34, noon | real,member | corridor | 3a68a72 | 3 | none | 130.0 | 130.0 | 5.9 | 23.7 | 89.20% | 21.5% |  | 358 | 7.2 | 1.6 | 5.0 | 51 |
| IEEE 8500, cloud | ideal,fsk150,member | corridor |  | 10 | none | 0.3 | 0.0 | 0.3 | 0.0 | 100.00% | 2.6% | 42% | 0 | 2.9 | 0.5 | 0.0 | 68 |
| IEEE 8500, cloud | ideal,fsk150,member | ieee1547 |  | 3 | voltage 3/3 | 89.8 | 29.7 | 89.8 | 199.8 | 0.25% | 2.9% | 95% | 2,129 | 20.8 | 0.0 | 0.0 | 76 |
| IEEE 8500, cloud | ideal,fsk150,member | local |  | 3 | voltage 2/3 | 38.6 | 23.7 | 38.6 | 121.1 | 10.94% | 2.8% | 91% | 190 | 17.4 | 2.4 | 0.0 | 68 |
| IEEE 8500, cloud | ideal,fsk150,member | none |  | 3 | voltage 3/3 | 86.0 | 52.6 | 86.0 | 0.0 | 100.00% | 2.8% | 91% | 9,734 | 0.0 | 0.0 | 0.0 | 65 |
| IEEE 8500, cloud | real,fsk150,member | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.5% | 41% | 0 | 1.9 | 0.3 | 0.0 | 70 |
| IEEE 8500, cloud | real,fsk150,member | ieee1547 |  | 3 | voltage 1/3 | 32.9 | 2.5 | 32.9 | 199.8 | 1.15% | 3.0% | 94% | 932 | 15.8 | 0.0 | 0.0 | 77 |
| IEEE 8500, cloud | real,fsk150,member | local |  | 3 | voltage 2/3, harm 2/3 | 100.2 | 74.7 | 100.2 | 118.9 | 12.30% | 4.0% | 116% | 86,724 | 43.4 | 9.0 | 1.5 | 247 |
| IEEE 8500, cloud | real,fsk150,member | none |  | 3 | voltage 3/3 | 42.4 | 42.3 | 42.4 | 0.0 | 100.00% | 2.8% | 90% | 5,441 | 0.0 | 0.0 | 0.0 | 78 |
| IEEE 8500, cloud | real,fsk150,own | central |  | 3 | fairness 3/3 | 2.5 | 2.5 | 2.5 | 20.5 | 97.51% | 0.0% | 0% | 432 | 62.5 | 9.9 | 0.0 | 65 |
| IEEE 8500, cloud | real,fsk150,own | corridor |  | 3 | voltage 3/3, fairness 3/3 | 25.2 | 24.9 | 25.2 | 105.1 | 14.07% | 1.4% | 17% | 2,852 | 2.0 | 2.2 | 11.9 | 58 |
| IEEE 8500, cloud | real,fsk150,own | ieee1547 |  | 3 | none | 4.9 | 4.9 | 4.9 | 199.8 | 0.48% | 0.0% | 0% | 673 | 21.6 | 0.0 | 0.0 | 61 |
| IEEE 8500, cloud | real,fsk150,own | local |  | 3 | voltage 3/3, harm 3/3 | 166.8 | 165.6 | 166.8 | 199.8 | 0.52% | 0.0% | 0% | 301,988 | 130.5 | 27.7 | 21.4 | 11 |
| IEEE 8500, cloud | real,fsk150,own | local:filter_s=10 |  | 3 | none | 7.2 | 7.2 | 7.2 | 145.1 | 6.77% | 0.0% | 0% | 880 | 15.5 | 1.9 | 0.0 | 61 |
| IEEE 8500, cloud | real,fsk150,own | none |  | 3 | voltage 3/3 | 70.0 | 70.0 | 70.0 | 0.0 | 100.00% | 0.0% | 0% | 10,999 | 0.0 | 0.0 | 0.0 | 62 |
| IEEE 8500, cloud | real,links,member | ieee1547 |  | 3 | none | 0.0 | 0.0 | 0.0 | 199.8 | 1.15% | 8.1% |  | 0 | 8.4 | 0.0 | 0.0 | 82 |
| IEEE 8500, cloud | real,links,member | local |  | 3 | none | 0.0 | 0.0 | 0.0 | 54.2 | 18.55% | 7.2% |  | 0 | 2.8 | 0.4 | 0.0 | 75 |
| IEEE 8500, cloud | real,links,member | local:filter_s=10 |  | 3 | none | 0.0 | 0.0 | 0.0 | 55.1 | 12.75% | 7.2% |  | 0 | 2.4 | 0.4 | 0.0 | 75 |
| IEEE 8500, cloud | real,links,member | none |  | 3 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 5.8% |  | 0 | 0.0 | 0.0 | 0.0 | 73 |
| IEEE 8500, cloud | real,links,own | corridor |  | 3 | voltage 3/3, fairness 3/3 | 25.1 | 24.9 | 25.1 | 105.0 | 16.09% | 5.5% |  | 2,777 | 2.0 | 2.3 | 12.4 | 57 |
| IEEE 8500, cloud | real,own | corridor | 3a68a72 | 3 | voltage 3/3, fairness 3/3 | 25.1 | 24.7 | 25.1 | 105.1 | 15.83% | 5.7% |  | 2,823 | 2.0 | 2.3 | 12.4 | 57 |
| IEEE 8500, noon | ideal,fsk150,member | corridor |  | 10 | none | 5.4 | 3.0 | 5.4 | 23.0 | 82.61% | 2.7% | 45% | 818 | 14.1 | 2.2 | 0.0 | 48 |
| IEEE 8500, noon | ideal,fsk150,member | ieee1547 |  | 3 | voltage 3/3 | 82.0 | 65.1 | 82.0 | 99.3 | 0.33% | 2.7% | 93% | 2,155 | 14.2 | 0.0 | 0.2 | 54 |
| IEEE 8500, noon | ideal,fsk150,member | local |  | 3 | voltage 3/3 | 31.8 | 15.9 | 31.8 | 99.3 | 0.28% | 2.7% | 91% | 781 | 11.5 | 1.5 | 0.0 | 64 |
| IEEE 8500, noon | ideal,fsk150,member | none |  | 3 | voltage 3/3 | 99.3 | 99.3 | 99.3 | 0.0 | 100.00% | 2.6% | 87% | 17,073 | 0.0 | 0.0 | 0.0 | 53 |
| IEEE 8500, noon | real,fsk150,member | corridor |  | 10 | none | 4.1 | 3.9 | 4.1 | 24.6 | 83.05% | 2.9% | 50% | 3,787 | 12.2 | 1.9 | 0.0 | 50 |
| IEEE 8500, noon | real,fsk150,member | ieee1547 |  | 3 | voltage 1/3 | 57.8 | 4.1 | 57.8 | 99.3 | 1.62% | 3.0% | 97% | 4,017 | 9.9 | 0.0 | 1.1 | 56 |
| IEEE 8500, noon | real,fsk150,member | local |  | 3 | voltage 3/3, harm 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.52% | 4.4% | 130% | 129,428 | 51.7 | 10.8 | 17.8 | 318 |
| IEEE 8500, noon | real,fsk150,member | none |  | 3 | voltage 3/3 | 99.3 | 85.2 | 99.3 | 0.0 | 100.00% | 2.6% | 88% | 14,102 | 0.0 | 0.0 | 0.0 | 51 |
| IEEE 8500, noon | real,fsk150,own | central |  | 3 | voltage 3/3, fairness 3/3, harm 3/3 | 22.3 | 22.3 | 22.3 | 30.9 | 75.14% | 0.0% | 0% | 30,638 | 179.8 | 38.3 | 88.2 | 95 |
| IEEE 8500, noon | real,fsk150,own | corridor |  | 3 | voltage 3/3, fairness 3/3 | 62.5 | 62.4 | 62.5 | 99.3 | 0.62% | 1.5% | 19% | 70,911 | 11.1 | 33.2 | 173.5 | 9 |
| IEEE 8500, noon | real,fsk150,own | ieee1547 |  | 3 | voltage 3/3, harm 3/3 | 92.6 | 92.6 | 92.6 | 99.3 | 1.10% | 0.0% | 0% | 128,492 | 93.2 | 0.0 | 47.2 | 20 |
| IEEE 8500, noon | real,fsk150,own | local |  | 3 | voltage 3/3, harm 3/3 | 103.1 | 103.0 | 103.1 | 99.3 | 1.05% | 0.0% | 0% | 169,051 | 96.8 | 20.0 | 45.2 | 10 |
| IEEE 8500, noon | real,fsk150,own | local:filter_s=10 |  | 3 | voltage 3/3 | 15.7 | 15.7 | 15.7 | 99.3 | 1.69% | 0.0% | 0% | 87,544 | 121.1 | 18.0 | 5.3 | 25 |
| IEEE 8500, noon | real,fsk150,own | none |  | 3 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 0.0 | 100.00% | 0.0% | 0% | 246,930 | 0.0 | 0.0 | 0.0 | 26 |
| IEEE 8500, noon | real,links,member | corridor |  | 3 | none | 3.6 | 3.6 | 3.6 | 28.9 | 81.28% | 14.3% |  | 3,739 | 10.3 | 1.6 | 0.0 | 65 |
| IEEE 8500, noon | real,links,member | ieee1547 |  | 3 | none | 4.2 | 3.7 | 4.2 | 99.3 | 1.62% | 8.3% |  | 3,497 | 6.6 | 0.0 | 0.9 | 57 |
| IEEE 8500, noon | real,links,member | local |  | 3 | voltage 3/3, harm 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.52% | 13.0% |  | 148,355 | 59.5 | 12.3 | 18.2 | 296 |
| IEEE 8500, noon | real,links,member | local:filter_s=10 |  | 3 | none | 7.6 | 6.4 | 7.6 | 99.3 | 2.88% | 8.3% |  | 3,986 | 7.5 | 1.1 | 0.0 | 58 |
| IEEE 8500, noon | real,links,member | none |  | 3 | voltage 3/3 | 10.5 | 10.2 | 10.5 | 0.0 | 100.00% | 5.5% |  | 6,551 | 0.0 | 0.0 | 0.0 | 52 |
| IEEE 8500, noon | real,links,own | corridor |  | 3 | voltage 3/3, fairness 3/3, harm 3/3 | 61.4 | 55.0 | 61.4 | 99.3 | 1.35% | 7.0% |  | 72,013 | 11.3 | 32.3 | 169.7 | 14 |
| IEEE 8500, noon | real,member | corridor | 3a68a72 | 3 | none | 3.6 | 3.6 | 3.6 | 24.5 | 82.46% | 14.8% |  | 3,738 | 10.6 | 1.6 | 0.0 | 70 |
| IEEE 8500, noon | real,own | corridor | 3a68a72 | 3 | voltage 3/3, fairness 3/3, harm 2/3 | 62.9 | 54.5 | 62.9 | 99.3 | 0.51% | 7.0% |  | 71,345 | 10.9 | 32.0 | 168.7 | 14 |
| J1, cloud | real,fsk150,member | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 6.6% | 34% | 0 | 0.6 | 0.1 | 0.0 | 15 |
| J1, cloud | real,fsk150,own | corridor |  | 3 | fairness 2/3 | 2.8 | 2.6 | 2.8 | 7.0 | 99.04% | 4.0% | 24% | 7 | 22.6 | 3.3 | 0.0 | 19 |
| J1, noon | real,fsk150,member | corridor |  | 10 | none | 2.1 | 1.8 | 2.1 | 24.0 | 91.49% | 6.7% | 35% | 218 | 1.2 | 0.2 | 0.0 | 17 |
| J1, noon | real,fsk150,own | corridor |  | 3 | fairness 3/3, voltage 1/3 | 13.6 | 5.3 | 13.6 | 40.2 | 78.16% | 4.1% | 23% | 640 | 50.4 | 7.3 | 0.0 | 32 |
| `big-zone` | ideal,fsk150 | corridor |  | 10 | none | 0.8 | 0.8 | 0.8 | 3.1 | 98.15% | 0.7% | 9% | 1,378 | 289.0 | 50.6 | 0.3 | 0 |
| `big-zone` | ideal,fsk50 | corridor |  | 10 | none | 0.8 | 0.8 | 0.8 | 3.0 | 98.07% | 0.5% | 20% | 1,382 | 289.5 | 50.7 | 0.3 | 0 |
| `big-zone` | ideal,wisun150 | corridor |  | 10 | fairness 1/10 | 0.8 | 0.5 | 0.8 | 27.5 | 94.30% | 0.4% | 34% | 2 | 283.5 | 49.7 | 0.0 | 0 |
| `big-zone` | real,fsk150 | corridor |  | 10 | none | 3.7 | 3.6 | 3.7 | 9.5 | 93.84% | 0.7% | 9% | 5,895 | 286.6 | 50.4 | 0.0 | 0 |
| `big-zone` | real,fsk50 | corridor |  | 10 | none | 3.7 | 3.6 | 3.7 | 9.7 | 93.37% | 0.5% | 20% | 5,728 | 287.1 | 50.5 | 0.0 | 0 |
| `big-zone` | real,wisun150 | corridor |  | 10 | none | 3.6 | 3.5 | 3.6 | 9.5 | 93.84% | 0.4% | 36% | 6,119 | 271.3 | 47.8 | 0.1 | 0 |
| `blink` | as written | corridor | 3a68a72 | 20 | voltage 1/20 | 10.2 | 5.8 | 10.2 | 25.2 | 90.33% | 6.1% |  | 527 | 16.6 | 24.4 | 0.0 | 0 |
| `blink` | fsk150 | corridor |  | 20 | none | 4.3 | 3.2 | 4.3 | 28.1 | 82.17% | 1.7% | 7% | 348 | 17.7 | 26.3 | 0.0 | 0 |
| `blink` | links | corridor |  | 20 | none | 4.4 | 3.4 | 4.4 | 28.1 | 74.45% | 6.8% |  | 365 | 18.2 | 27.1 | 0.0 | 0 |
| `cloud` | as written | corridor |  | 3 | none | 0.0 | 0.0 | 0.0 | 0.2 | 99.99% | 5.3% |  | 0 | 343.1 | 57.4 | 0.0 | 0 |
| `cloud` | as written | corridor | 3a68a72 | 3 | none | 0.0 | 0.0 | 0.0 | 0.2 | 99.99% | 5.4% |  | 0 | 343.1 | 57.4 | 0.0 | 0 |
| `cloud` | as written | ratio | a585215 | 3 | fairness 3/3 | 0.0 | 0.0 | 0.0 | 122.5 | 62.02% | 11.8% |  | 0 | 121.9 | 21.5 | 0.0 | 0 |
| `cloud` | ideal,fsk150 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.1% | 11% | 0 | 306.1 | 51.1 | 0.0 | 0 |
| `cloud` | ideal,fsk150,down=1/3 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 6.1 | 99.10% | 2.1% | 11% | 0 | 309.1 | 46.9 | 0.0 | 0 |
| `cloud` | ideal,fsk150,down=100/1000 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 14.1 | 99.30% | 2.1% | 11% | 0 | 307.0 | 49.9 | 0.0 | 0 |
| `cloud` | ideal,fsk50 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.6% | 20% | 0 | 310.8 | 51.9 | 0.0 | 0 |
| `cloud` | ideal,wisun150 | corridor |  | 10 | fairness 10/10 | 0.0 | 0.0 | 0.0 | 3.9 | 99.68% | 1.2% | 41% | 0 | 430.3 | 72.0 | 0.0 | 0 |
| `cloud` | real | corridor |  | 3 | none | 0.0 | 0.0 | 0.0 | 1.6 | 99.97% | 6.2% |  | 0 | 361.4 | 60.5 | 0.0 | 0 |
| `cloud` | real | corridor | 3a68a72 | 3 | none | 0.0 | 0.0 | 0.0 | 1.6 | 99.97% | 6.4% |  | 0 | 361.4 | 60.5 | 0.0 | 0 |
| `cloud` | real,fsk150 | central |  | 3 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 0.0% | 0% | 0 | 177.6 | 29.7 | 0.0 | 0 |
| `cloud` | real,fsk150 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.5% | 12% | 0 | 324.7 | 54.2 | 0.0 | 0 |
| `cloud` | real,fsk150 | ieee1547 |  | 3 | voltage 3/3 | 69.9 | 69.9 | 69.9 | 164.1 | 30.46% | 0.0% | 0% | 1,567 | 154.1 | 0.0 | 0.0 | 0 |
| `cloud` | real,fsk150 | local |  | 3 | voltage 3/3 | 5.1 | 5.0 | 5.1 | 139.5 | 45.06% | 0.0% | 0% | 15 | 124.7 | 19.2 | 0.0 | 0 |
| `cloud` | real,fsk150 | none |  | 3 | voltage 3/3 | 98.7 | 98.7 | 98.7 | 0.0 | 100.00% | 0.0% | 0% | 170,416 | 0.0 | 0.0 | 0.0 | 0 |
| `cloud` | real,fsk150,down=1/3 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 8.6 | 97.56% | 2.5% | 12% | 0 | 317.9 | 48.7 | 0.0 | 0 |
| `cloud` | real,fsk150,down=100/1000 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 25.2 | 98.07% | 2.5% | 12% | 0 | 321.7 | 52.5 | 0.0 | 0 |
| `cloud` | real,fsk50 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 1.9% | 22% | 0 | 327.8 | 54.8 | 0.0 | 0 |
| `cloud` | real,wisun150 | corridor |  | 10 | fairness 10/10 | 0.0 | 0.0 | 0.0 | 14.3 | 99.61% | 1.4% | 46% | 0 | 447.0 | 74.8 | 0.0 | 0 |
| `crashes` | ideal,fsk150 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 21.1 | 99.92% | 2.1% | 11% | 0 | 311.0 | 51.8 | 0.0 | 0 |
| `crashes` | ideal,fsk50 | corridor |  | 10 | fairness 1/10 | 0.0 | 0.0 | 0.0 | 21.1 | 99.92% | 1.6% | 19% | 0 | 316.8 | 52.7 | 0.0 | 0 |
| `crashes` | ideal,wisun150 | corridor |  | 10 | fairness 10/10 | 0.0 | 0.0 | 0.0 | 26.8 | 99.61% | 1.2% | 40% | 0 | 431.3 | 72.0 | 0.0 | 0 |
| `crashes` | real,fsk150 | corridor |  | 10 | none | 0.0 | 0.0 | 0.0 | 21.3 | 99.82% | 2.5% | 12% | 0 | 329.1 | 54.8 | 0.0 | 0 |
| `crashes` | real,fsk50 | corridor |  | 10 | fairness 1/10 | 0.0 | 0.0 | 0.0 | 21.3 | 99.81% | 1.9% | 22% | 0 | 332.5 | 55.4 | 0.0 | 0 |
| `crashes` | real,wisun150 | corridor |  | 10 | fairness 10/10 | 0.0 | 0.0 | 0.0 | 30.4 | 99.54% | 1.4% | 45% | 0 | 444.7 | 74.3 | 0.0 | 0 |
| `mostly-dead` | as written | corridor | 3a68a72 | 20 | voltage 20/20, fairness 5/20, harm 3/20 | 79.3 | 79.3 | 75.3 | 36.9 | 87.94% | 8.3% |  | 8,163 | 34.6 | 9.9 | 33.9 | 0 |
| `mostly-dead` | fsk150 | corridor |  | 20 | none | 6.1 | 4.0 | 6.1 | 25.1 | 89.07% | 1.7% | 7% | 2,368 | 86.0 | 5.9 | 0.0 | 0 |
| `mostly-dead` | fsk150,crash=0.9 | corridor |  | 20 | none | 6.4 | 4.0 | 6.4 | 31.1 | 87.09% | 1.2% | 5% | 2,201 | 84.5 | 2.2 | 0.0 | 0 |
| `mostly-dead` | fsk150,mode-change=5.9 | corridor |  | 20 | none | 6.5 | 4.1 | 6.5 | 25.1 | 88.84% | 1.7% | 7% | 2,568 | 85.8 | 5.9 | 0.0 | 0 |
| `mostly-dead` | fsk150,no-curve=0.3 | corridor |  | 20 | harm 5/20, fairness 1/20 | 9.5 | 7.5 | 9.5 | 30.8 | 86.22% | 1.8% | 8% | 3,167 | 71.4 | 7.2 | 11.0 | 0 |
| `mostly-dead` | fsk150,no-curve=1 | corridor |  | 20 | voltage 11/20 | 79.3 | 10.7 | 13.3 | 19.2 | 86.07% | 2.0% | 8% | 7,464 | 35.0 | 11.6 | 46.2 | 0 |
| `mostly-dead` | links | corridor |  | 20 | none | 6.2 | 4.1 | 6.2 | 29.1 | 94.67% | 7.9% |  | 2,416 | 85.5 | 5.8 | 0.0 | 0 |
| `mostly-dead` | links,crash=0.9 | corridor |  | 20 | none | 6.5 | 4.0 | 6.5 | 26.6 | 97.14% | 4.9% |  | 2,197 | 83.6 | 1.9 | 0.0 | 0 |
| `mostly-dead` | links,mode-change=5.9 | corridor |  | 20 | none | 6.5 | 4.2 | 6.5 | 29.1 | 94.68% | 7.9% |  | 2,624 | 85.3 | 5.8 | 0.0 | 0 |
| `mostly-dead` | links,no-curve=0.3 | corridor |  | 20 | fairness 2/20, harm 10/20, voltage 1/20 | 12.2 | 8.2 | 12.2 | 39.1 | 93.40% | 8.4% |  | 3,251 | 71.2 | 6.9 | 9.2 | 0 |
| `noon:114000` | fsk150,dead=1+24+31/33 | corridor |  | 3 | none | 1.1 | 0.9 | 1.1 | 7.7 | 97.73% | 2.5% | 18% | 66,191 | 8,399.4 | 1,366.0 | 0.6 | 0 |
| `noon:114000` | fsk150,dead=11/33 | corridor |  | 3 | fairness 1/3 | 1.4 | 0.9 | 1.4 | 31.3 | 96.37% | 2.3% | 17% | 65,756 | 7,982.5 | 1,068.3 | 0.7 | 0 |
| `noon:114000` | fsk150,dead=3/33 | corridor |  | 3 | none | 1.1 | 0.9 | 1.1 | 8.8 | 97.68% | 2.5% | 19% | 66,184 | 8,399.5 | 1,360.2 | 0.6 | 0 |
| `noon:114000` | links,dead=1+24+31/33 | corridor |  | 3 | none | 1.1 | 0.9 | 1.1 | 16.4 | 95.65% | 8.9% |  | 48,436 | 8,896.2 | 1,450.1 | 0.4 | 0 |
| `noon:114000` | links,dead=11/33 | corridor |  | 3 | none | 1.4 | 0.9 | 1.4 | 32.7 | 97.54% | 9.0% |  | 48,927 | 8,159.0 | 1,109.1 | 0.4 | 0 |
| `noon:114000` | links,dead=3/33 | corridor |  | 3 | none | 1.1 | 0.9 | 1.1 | 16.1 | 95.38% | 8.8% |  | 48,409 | 8,841.6 | 1,451.2 | 0.4 | 0 |
| `noon` | as written | corridor |  | 3 | none | 0.8 | 0.8 | 0.8 | 9.6 | 95.05% | 8.9% |  | 4,694 | 925.9 | 156.1 | 0.1 | 0 |
| `noon` | as written | corridor | 3a68a72 | 3 | none | 0.8 | 0.8 | 0.8 | 9.7 | 95.08% | 9.4% |  | 4,695 | 924.6 | 155.9 | 0.1 | 0 |
| `noon` | as written | ratio | a585215 | 3 | fairness 3/3 | 1.1 | 1.1 | 1.1 | 99.3 | 23.18% | 24.2% |  | 7,651 | 485.9 | 77.5 | 5.2 | 0 |
| `noon` | ideal,fsk150 | corridor |  | 10 | none | 0.9 | 0.9 | 0.9 | 7.4 | 97.77% | 2.8% | 18% | 6,549 | 868.8 | 146.5 | 0.1 | 0 |
| `noon` | ideal,fsk150,blackout=50 | corridor |  | 10 | none | 2.0 | 1.9 | 2.0 | 7.4 | 99.96% | 2.7% | 17% | 8,688 | 692.6 | 108.4 | 0.1 | 0 |
| `noon` | ideal,fsk150,down=1/3 | corridor |  | 10 | none | 1.3 | 0.9 | 1.3 | 12.2 | 94.40% | 2.7% | 18% | 6,203 | 871.5 | 136.2 | 0.1 | 0 |
| `noon` | ideal,fsk150,down=1/4 | corridor |  | 10 | none | 1.2 | 0.9 | 1.2 | 9.7 | 95.16% | 2.7% | 18% | 6,241 | 867.4 | 138.7 | 0.1 | 0 |
| `noon` | ideal,fsk150,down=10/100 | corridor |  | 10 | none | 1.2 | 0.9 | 1.2 | 9.6 | 96.75% | 2.7% | 17% | 6,423 | 864.9 | 142.8 | 0.1 | 0 |
| `noon` | ideal,fsk150,down=100/1000 | corridor |  | 10 | none | 1.1 | 0.9 | 1.1 | 8.5 | 96.36% | 2.7% | 18% | 6,402 | 863.5 | 142.9 | 0.1 | 0 |
| `noon` | ideal,fsk150,loss=0.6 | corridor |  | 10 | fairness 1/10 | 0.9 | 0.9 | 0.9 | 30.3 | 95.56% | 2.5% | 17% | 6,525 | 908.4 | 153.5 | 0.1 | 0 |
| `noon` | ideal,fsk50 | corridor |  | 10 | none | 0.9 | 0.9 | 0.9 | 12.7 | 96.59% | 2.1% | 39% | 6,627 | 901.0 | 152.0 | 0.1 | 0 |
| `noon` | ideal,wisun150 | corridor |  | 10 | fairness 9/10 | 1.3 | 1.3 | 1.3 | 33.3 | 89.40% | 1.7% | 74% | 4,578 | 1,011.6 | 171.4 | 0.3 | 0 |
| `noon` | real | corridor |  | 3 | none | 3.0 | 3.0 | 3.0 | 19.1 | 92.92% | 9.7% |  | 16,801 | 966.7 | 164.0 | 0.0 | 0 |
| `noon` | real | corridor | 3a68a72 | 3 | none | 3.1 | 3.1 | 3.1 | 21.1 | 92.90% | 10.1% |  | 17,164 | 962.3 | 163.1 | 0.7 | 0 |
| `noon` | real,down=1/3 | corridor |  | 3 | none | 3.3 | 3.2 | 3.3 | 20.2 | 84.95% | 9.6% |  | 16,157 | 945.0 | 151.6 | 0.0 | 0 |
| `noon` | real,down=1/3 | corridor | 3a68a72 | 3 | none | 4.9 | 4.7 | 4.9 | 19.2 | 84.95% | 10.2% |  | 20,915 | 891.7 | 152.0 | 1.2 | 0 |
| `noon` | real,fsk150 | central |  | 3 | none | 4.4 | 4.4 | 4.4 | 7.4 | 96.46% | 0.0% | 0% | 29,071 | 627.0 | 105.1 | 0.0 | 0 |
| `noon` | real,fsk150 | corridor |  | 10 | none | 3.4 | 3.4 | 3.4 | 12.2 | 94.46% | 2.8% | 18% | 23,929 | 908.8 | 153.8 | 0.0 | 0 |
| `noon` | real,fsk150 | ieee1547 |  | 3 | voltage 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.62% | 0.0% | 0% | 216,878 | 447.2 | 0.0 | 1.3 | 0 |
| `noon` | real,fsk150 | local |  | 3 | none | 4.4 | 4.4 | 4.4 | 99.3 | 1.42% | 0.0% | 0% | 35,072 | 482.7 | 68.9 | 3.3 | 0 |
| `noon` | real,fsk150 | none |  | 3 | voltage 3/3 | 99.3 | 99.3 | 99.3 | 0.0 | 100.00% | 0.0% | 0% | 1,189,614 | 0.0 | 0.0 | 0.0 | 0 |
| `noon` | real,fsk150,blackout=50 | corridor |  | 10 | none | 5.4 | 5.2 | 5.4 | 19.0 | 99.87% | 2.7% | 17% | 41,594 | 780.7 | 126.7 | 0.1 | 0 |
| `noon` | real,fsk150,down=1/3 | corridor |  | 10 | none | 3.9 | 3.4 | 3.9 | 13.3 | 88.27% | 2.7% | 19% | 22,543 | 909.9 | 144.8 | 0.0 | 0 |
| `noon` | real,fsk150,down=1/3,no-curve=1 | corridor |  | 10 | none | 6.8 | 6.2 | 6.8 | 23.3 | 86.79% | 2.8% | 19% | 27,858 | 865.1 | 148.1 | 5.5 | 0 |
| `noon` | real,fsk150,down=1/4 | corridor |  | 10 | none | 3.7 | 3.4 | 3.7 | 13.6 | 88.86% | 2.7% | 19% | 22,873 | 912.8 | 148.4 | 0.0 | 0 |
| `noon` | real,fsk150,down=10/100 | corridor |  | 10 | none | 3.6 | 3.4 | 3.6 | 13.8 | 91.20% | 2.8% | 18% | 23,493 | 910.6 | 151.7 | 0.0 | 0 |
| `noon` | real,fsk150,down=100/1000 | corridor |  | 10 | none | 3.6 | 3.4 | 3.6 | 13.3 | 90.17% | 2.8% | 18% | 23,484 | 910.0 | 152.0 | 0.0 | 0 |
| `noon` | real,fsk150,down=100/1000,no-curve=1 | corridor |  | 10 | none | 4.5 | 3.9 | 4.5 | 14.6 | 89.88% | 2.8% | 18% | 24,691 | 911.4 | 154.4 | 0.0 | 0 |
| `noon` | real,fsk150,loss=0.6 | corridor |  | 10 | none | 3.4 | 3.4 | 3.4 | 30.5 | 93.07% | 2.5% | 18% | 23,707 | 930.9 | 157.9 | 0.0 | 0 |
| `noon` | real,fsk50 | corridor |  | 10 | none | 3.5 | 3.4 | 3.5 | 15.4 | 93.25% | 2.2% | 39% | 23,819 | 919.5 | 155.7 | 0.0 | 0 |
| `noon` | real,wisun150 | corridor |  | 10 | fairness 4/10 | 3.8 | 3.8 | 3.8 | 31.9 | 88.00% | 1.7% | 76% | 18,219 | 1,012.0 | 172.4 | 0.0 | 0 |
| `pumps` | as written | corridor | 3a68a72 | 20 | fairness 5/20 | 43.6 | 8.1 | 12.1 | 39.2 | 72.32% | 15.0% |  | 2,590 | 213.0 | 36.5 | 0.3 | 0 |
| `pumps` | fsk150 | corridor |  | 20 | fairness 3/20 | 43.1 | 3.8 | 8.5 | 36.0 | 74.56% | 2.6% | 11% | 1,571 | 207.3 | 35.8 | 0.1 | 0 |
| `pumps` | links | corridor |  | 20 | fairness 1/20 | 42.6 | 3.6 | 4.7 | 29.3 | 73.84% | 14.3% |  | 1,643 | 209.4 | 36.2 | 0.1 | 0 |
| `short` | ideal,fsk150 | corridor |  | 10 | none | 50.0 | 50.0 | 9.6 | 4.0 | 99.95% | 2.2% | 11% | 13,840 | 409.2 | 72.3 | 0.0 | 0 |
| `short` | ideal,fsk50 | corridor |  | 10 | none | 50.0 | 50.0 | 9.3 | 4.7 | 99.95% | 1.6% | 20% | 13,838 | 416.0 | 74.1 | 0.0 | 0 |
| `short` | ideal,wisun150 | corridor |  | 10 | fairness 10/10 | 50.0 | 50.0 | 5.9 | 29.5 | 99.39% | 1.3% | 43% | 13,636 | 573.0 | 101.2 | 0.0 | 0 |
| `short` | real,fsk150 | corridor |  | 10 | none | 50.0 | 50.0 | 8.8 | 11.2 | 99.88% | 2.5% | 12% | 14,005 | 433.4 | 76.6 | 0.0 | 0 |
| `short` | real,fsk50 | corridor |  | 10 | none | 50.0 | 50.0 | 8.9 | 11.3 | 99.88% | 1.9% | 23% | 14,010 | 438.0 | 77.3 | 0.0 | 0 |
| `short` | real,wisun150 | corridor |  | 10 | fairness 10/10 | 50.0 | 50.0 | 9.7 | 32.8 | 99.23% | 1.5% | 48% | 13,751 | 597.4 | 105.2 | 0.0 | 0 |
| `split` | ideal,fsk150 | corridor |  | 10 | none | 0.9 | 0.9 | 0.9 | 25.2 | 97.18% | 2.8% | 18% | 6,600 | 1,018.0 | 171.0 | 0.1 | 0 |
| `split` | ideal,fsk50 | corridor |  | 10 | none | 0.9 | 0.9 | 0.9 | 29.3 | 96.05% | 2.2% | 42% | 6,625 | 1,046.0 | 176.0 | 0.1 | 0 |
| `split` | ideal,wisun150 | corridor |  | 10 | fairness 10/10 | 1.4 | 1.2 | 1.4 | 56.9 | 88.90% | 1.8% | 76% | 4,938 | 1,201.8 | 203.2 | 0.3 | 0 |
| `split` | real,fsk150 | corridor |  | 10 | none | 3.4 | 3.4 | 3.4 | 14.1 | 91.99% | 2.8% | 18% | 23,973 | 1,077.7 | 182.0 | 0.0 | 0 |
| `split` | real,fsk50 | corridor |  | 10 | none | 3.5 | 3.4 | 3.5 | 16.8 | 91.07% | 2.2% | 40% | 23,681 | 1,089.8 | 184.2 | 0.0 | 0 |
| `split` | real,wisun150 | corridor |  | 10 | fairness 7/10 | 3.8 | 3.8 | 3.8 | 39.7 | 86.51% | 1.8% | 71% | 19,861 | 1,211.9 | 205.9 | 0.0 | 0 |
| `storm` | as written | corridor |  | 3 | none | 99.0 | 99.0 | 9.1 | 25.7 | 95.49% | 1.2% | 29% | 345,963 | 1,158.3 | 175.3 | 0.0 | 0 |

## What the manual had for the public feeders

Broken cloud, measured sun and the faults of regulators were not measured anew.

All are from `simulate`, at commits that led up to 3a68a72:

```sh
python benchmarks/real_feeders.py FEEDER... --cases cloud noon --seeds 10 --first-seed 101
```

The public feeders were imported with these `--solar` and `--batteries`: IEEE 34, 200 and 50; IEEE 123, 400 and 100; IEEE 8500, 2,400 and 600, with `--seed 5150`; J1, 620 and 155.
Broken cloud is half an hour of synthetic clouds from noon, and measured sun is J1's own file at half load. Longest spell and fair share are the worst seed's, and the rest are means.

With members:

No run broke a promise.

| feeder | case | longest spell, s | bus-s out | fair | operations | kvarh | kWh curtailed | messages |
|---|---|---|---|---|---|---|---|---|
| IEEE 8500 | cloud | 1.6 | 1 | 99.8% | 65 | 1.7 | 0 | 11.2% |
| | noon | 3.6 | 817 | 82.4% | 56 | 13.1 | 0 | 14.1% |
| | broken cloud | 0 | 0 | 100% | 55 | 5.3 | 0 | 7.6% |
| J1 | cloud | 0 | 0 | 100% | 9 | 0.3 | 0 | 8.5% |
| | noon | 0.9 | 150 | 87.8% | 28 | 3.3 | 0 | 11.5% |
| | broken cloud | 0 | 0 | 100% | 4 | 0.1 | 0 | 6.8% |
| | measured sun | 0 | 0 | 100% | 23 | 0.1 | 0 | 7.7% |
| IEEE 123 | cloud | 0 | 0 | 100% | 0 | 0 | 0 | 6.8% |
| | noon | 0 | 0 | 100% | 5 | 0.4 | 0 | 8.3% |
| | broken cloud | 0 | 0 | 100% | 0 | 0 | 0 | 6.5% |
| IEEE 34 | cloud | 0 | 0 | 100% | 26 | 8.4 | 0 | 17.1% |
| | noon | 130 | 307 | 87.5% | 44 | 6.7 | 5.7 | 16.0% |
| | broken cloud | 1,800 | 3,610 | 99.9% | 82 | 79 | 51 | 11.2% |

The IEEE 34's source stands at 1.05 pu and holds its first customers just out of band: those spells are "held upstream". Its next customers stay in band only by
spilling 9 to 13% of the sun.

With real meters (`--slow`), the longest spell is 5.4 s on the IEEE 8500 and 2.7 s on J1. One noon on the 8500 was unfair for 0.6 s, and no other cloud or noon broke a promise.
With a regulator's controller killed, frozen or cut off through the noon step (`--faults`), all 120 runs kept every promise.

## Once each in `run`

On `fsk150`, at ccdea62, on a shared machine. The storms are of seed 9401, with real meters; the others of seed 9451, with ideal ones.

| | `noon` | `crashes` | `mostly-dead` | `blink` | `pumps` |
|---|---|---|---|---|---|
| longest spell, s | 0.9 | 0 | 4.0 | 3.3 | 3.8 |
| broken | none | none | none | none | fairness, for 14 group-ticks, as the ratio passed 1 |
