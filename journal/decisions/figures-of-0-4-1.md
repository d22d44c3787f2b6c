# The figures of 0.4.1

**Problem.** The manual's figures were of a commit that this history lacks, and of a laxer audit. Control had changed since.

**Method.** The seeds and commands are those of [the last figures](last-figures.md), so the rows can be paired. They are thus no longer fresh: one remedy was judged on the `as-built` seeds, and was not kept.
Balanced scenarios, the rules with no radio, the switchings of the IEEE 123, and ckt7 with 3% ran at 3ce5a9260. The default rule on imported feeders ran again at cf370b332, after its last change, which lengthened the trial of a futile curtailment.
Fifty `brief` seeds had the same summaries at both commits. At a776ca197, whose audit holds more batteries to their ramp, the 200 `as-built` seeds gave the same counts as at cf370b332.
Of the fault schedules in `docs/durability.md`, 300 on hosts ran at the first of these commits and 700 at the second. Those on agents ran at the third.

## What moved

| broken scenarios | the last figures | 3ce5a9260 | cf370b332 |
|---|---|---|---|
| `brief`, of 600 | 22 | 22 | |
| `hardware`, of 300 | 18 | 18 | |
| restorations, of 100 | 24 | 25 | |
| `feeders` with advised settings, of 150 | 15 | | 16 |
| `as-built`, of 200 | 65 | 66 | 66 |
| the same with advised settings and right phases | 25 | 28 | 27 |
| `as-built` over hours, of 12 | 6 | | 6 |

- So the campaign shows no gain since 0.4.0. The audit has grown stricter meanwhile, and the two were not measured apart.
- The longer trial halved the bus-seconds of J1 with 30% of the boxes, from 3,792 to 1,845. With 10% they rose from 5,078 to 5,304. Each is one run.
- ckt7 is as it was, and with 30% of the boxes still worse than IEEE 1547 alone.
- Harrowmere's rows are now of the embedded scenarios, which any reader can run, and no longer of the reference tables. That flatters fairvolt twice: `local` has 65 s in place of 4.4 s, and `wisun150` breaks no promise. So the manual gives both.
- Members no longer jam the channel beside `ieee1547`, so those rows now share `fsk150` too.
- The switchings of the IEEE 123 [are worse than the manual said](../bugs/vars-through-a-line-that-the-evening-fills.md).

**Not measured again.** The comparison with 0.3.0 left the manual, and is in the last figures. The hosting capacities, the pairs with and without protection of wires, the pilot's cases, the owners' programs and the independent check now name their versions.

## From 10 to 14 h

At 3ce5a9260:

| feeder | boxes | sun lost | bus-seconds | longest s | highest pu | losses kWh | tap moves |
|---|---|---|---|---|---|---|---|
| j1 | IEEE 1547 alone | 0.0% | 5,425 | 387 | 1.055 | 432 | 22 |
| j1 | 100% | 0.0% | 455 | 5 | 1.065 | 479 | 67 |
| j1 | 30% | 0.2% | 3,792 | 199 | 1.071 | 460 | 35 |
| j1 | 10% | 0.1% | 5,078 | 261 | 1.055 | 437 | 22 |
| ckt7 | IEEE 1547 alone | 0.0% | 1,791 | 423 | 1.052 | 276 | 0 |
| ckt7 | 100% | 0.8% | 0 | 0 | 1.047 | 317 | 0 |
| ckt7 | 30% | 1.0% | 3,138 | 478 | 1.054 | 280 | 0 |
| ckt7 | 10% | 0.9% | 1,180 | 420 | 1.052 | 276 | 0 |
| ieee123 | IEEE 1547 alone | 0.0% | 15 | 10 | 1.052 | 46 | 208 |
| ieee123 | 100% | 0.0% | 0 | 0 | 1.047 | 51 | 150 |
| ieee123 | 30% | 0.0% | 4 | 2 | 1.051 | 47 | 189 |
| ieee123 | 10% | 0.0% | 0 | 0 | 1.050 | 47 | 182 |
| ieee8500-6529 | IEEE 1547 alone | 1.1% | 15,520,152 | 14,400 | 1.086 | 934 | 54 |
| ieee8500-6529 | 100% | 7.4% | 63,851 | 1,202 | 1.077 | 1,144 | 266 |
| ieee8500-6529 | 10% | 0.9% | 14,109,087 | 14,400 | 1.078 | 965 | 68 |

Later, a row at a time. A number after a feeder is its seed, if that is not 11201:

| feeder | boxes | sun lost | bus-seconds | longest s | highest pu | losses kWh | tap moves |
|---|---|---|---|---|---|---|---|
| ckt7 | 10% | 0.9% | 1,180 | 420 | 1.052 | 276 | 0 |
| ckt7 | 100% | 0.8% | 0 | 0 | 1.047 | 317 | 0 |
| ckt7 | 3% | 1.3% | 1,429 | 420 | 1.051 | 276 | 0 |
| ckt7 | 30% | 1.0% | 3,138 | 478 | 1.054 | 280 | 0 |
| ckt7-7243 | IEEE 1547 alone | 0.0% | 8,720 | 1,150 | 1.059 | 276 | 0 |
| ckt7-7243 | 3% | 3.8% | 8,078 | 1,150 | 1.059 | 277 | 0 |
| ieee123 | 10% | 0.0% | 0 | 0 | 1.050 | 47 | 182 |
| ieee123 | 100% | 0.0% | 0 | 0 | 1.047 | 51 | 150 |
| ieee123 | 3% | 0.0% | 0 | 0 | 1.049 | 46 | 188 |
| ieee123 | 30% | 0.0% | 4 | 2 | 1.051 | 47 | 189 |
| ieee8500-6529 | 10% | 0.9% | 14,108,247 | 14,400 | 1.078 | 965 | 68 |
| ieee8500-6529 | 100% | 7.1% | 61,987 | 1,202 | 1.077 | 1,143 | 250 |
| ieee8500-6529 | 3% | 1.2% | 14,864,429 | 14,400 | 1.085 | 937 | 54 |
| ieee8500-6529 | 30% | 0.8% | 11,621,671 | 14,366 | 1.078 | 1,042 | 111 |
| j1 | 10% | 0.1% | 5,304 | 262 | 1.055 | 437 | 24 |
| j1 | 100% | 0.0% | 455 | 5 | 1.065 | 479 | 67 |
| j1 | 3% | 0.2% | 5,033 | 266 | 1.055 | 434 | 19 |
| j1 | 30% | 0.2% | 1,845 | 124 | 1.069 | 461 | 36 |
| j1-6529 | 3% | 0.1% | 12,964 | 440 | 1.059 | 419 | 34 |
| j1-6529 | IEEE 1547 alone | 0.0% | 12,695 | 439 | 1.059 | 416 | 33 |

## Every row of `conditions.py`

| scenario | given | rule | broken | longest s | its median | where capacity suffices | to fair, s | fair | messages | air | bus-s out | kvarh | battery kWh | kWh curtailed | operations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| noon | real,fsk50 | corridor | none | 3.5 | 3.4 | 3.5 | 12.8 | 92.60% | 2.3% | 32% | 24,353 | 927.2 | 156.1 | 1.0 | 0 |
| noon | real,wisun150 | corridor | none | 3.4 | 3.4 | 3.4 | 29.6 | 87.37% | 2.0% | 48% | 16,234 | 1,009.2 | 170.1 | 3.3 | 0 |
| noon | real,fsk150,down=1/3 | corridor | none | 3.7 | 3.4 | 3.7 | 13.1 | 87.78% | 2.8% | 18% | 22,591 | 915.5 | 144.1 | 0.2 | 0 |
| noon | real,fsk150,down=1/3,no-curve=1 | corridor | none | 5.4 | 4.8 | 5.4 | 28.5 | 86.14% | 3.0% | 19% | 28,929 | 863.7 | 148.4 | 22.0 | 0 |
| noon | real,fsk150 | corridor | none | 3.4 | 3.4 | 3.4 | 12.4 | 94.28% | 2.8% | 17% | 24,627 | 915.9 | 154.1 | 0.1 | 0 |
| cloud | real,fsk150 | corridor | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.6% | 12% | 0 | 359.5 | 58.5 | 0.0 | 0 |
| split | real,fsk150 | corridor | none | 3.4 | 3.4 | 3.4 | 12.7 | 91.61% | 2.9% | 17% | 24,730 | 1,080.6 | 181.6 | 0.2 | 0 |
| big-zone | real,fsk150 | corridor | none | 3.8 | 3.7 | 3.8 | 9.1 | 93.99% | 0.6% | 7% | 6,097 | 287.3 | 48.3 | 0.0 | 0 |
| short | real,fsk150 | corridor | none | 50.0 | 50.0 | 9.8 | 26.0 | 99.60% | 2.6% | 12% | 26,770 | 477.6 | 83.4 | 0.0 | 0 |
| crashes | real,fsk150 | corridor | none | 0.0 | 0.0 | 0.0 | 15.8 | 99.69% | 2.6% | 12% | 0 | 365.8 | 59.5 | 0.0 | 0 |
| noon, reference tables | real,fsk150 | local | none | 4.4 | 4.3 | 4.4 | 99.3 | 1.43% | 0.0% | 0% | 35,045 | 482.7 | 68.9 | 3.3 | 0 |
| noon, reference tables | real,wisun150 | corridor | fairness 2/3 | 3.4 | 3.4 | 3.4 | 32.5 | 86.84% | 1.9% | 49% | 17,327 | 1,012.4 | 172.6 | 4.3 | 0 |
| noon | real,fsk150 | none | voltage 2/2 | 99.3 | 99.3 | 99.3 | 0.0 | 100.00% | 0.0% | 0% | 1,234,299 | 0.0 | 0.0 | 0.0 | 0 |
| noon | real,fsk150 | ieee1547 | voltage 2/2 | 99.3 | 99.3 | 99.3 | 99.3 | 1.61% | 0.0% | 0% | 244,316 | 452.2 | 0.0 | 1.5 | 0 |
| noon | real,fsk150 | local | voltage 2/2 | 65.2 | 65.2 | 65.2 | 99.3 | 1.39% | 0.0% | 0% | 37,139 | 490.4 | 71.4 | 3.7 | 0 |
| noon | real,fsk150 | central | none | 4.5 | 4.5 | 4.5 | 7.3 | 96.37% | 0.0% | 0% | 30,433 | 641.8 | 107.8 | 0.0 | 0 |
| ieee34/noon | real,fsk150,own | corridor | fairness 3/3, voltage 1/3 | 130.0 | 130.0 | 8.8 | 35.9 | 85.54% | 5.9% | 16% | 558 | 22.7 | 4.5 | 5.1 | 10 |
| ieee34/noon | real,fsk150,advised | corridor | none | 5.1 | 4.9 | 5.1 | 12.7 | 94.05% | 5.2% | 15% | 171 | 16.4 | 2.7 | 0.0 | 13 |
| ieee34/noon | real,fsk150,member | corridor | none | 130.0 | 130.0 | 6.5 | 24.2 | 87.25% | 11.3% | 27% | 366 | 7.1 | 2.2 | 5.0 | 44 |
| ieee8500/noon | real,fsk150,own | corridor | voltage 3/3, fairness 3/3, harm 3/3 | 27.2 | 27.2 | 27.2 | 99.3 | 1.26% | 2.2% | 37% | 29,803 | 146.5 | 25.4 | 32.2 | 51 |
| ieee8500/noon | real,fsk150,advised | corridor | fairness 2/3 | 6.8 | 6.7 | 6.8 | 99.3 | 50.41% | 1.6% | 25% | 4,408 | 54.9 | 9.4 | 0.0 | 0 |
| ieee8500/noon | real,fsk150,member | corridor | none | 3.7 | 3.4 | 3.7 | 24.0 | 83.15% | 2.8% | 47% | 3,320 | 11.5 | 1.9 | 0.0 | 54 |
| j1/noon | real,fsk150,own | corridor | fairness 3/3 | 5.5 | 4.1 | 5.5 | 46.5 | 71.55% | 3.8% | 23% | 909 | 39.1 | 5.5 | 0.0 | 13 |
| j1/noon | real,fsk150,advised | corridor | none | 3.2 | 3.2 | 3.2 | 16.0 | 93.88% | 3.7% | 22% | 615 | 23.4 | 3.5 | 0.0 | 0 |
| j1/noon | real,fsk150,member | corridor | none | 1.8 | 1.5 | 1.8 | 23.9 | 90.29% | 6.5% | 38% | 76 | 1.0 | 0.1 | 0.0 | 18 |
| ieee8500/noon | real,fsk150,own | local:filter_s=10 | voltage 3/3, harm 3/3 | 18.4 | 18.3 | 18.4 | 99.3 | 1.75% | 0.0% | 0% | 83,918 | 118.0 | 18.7 | 3.5 | 23 |
| ieee34/noon | real,fsk150,own | ieee1547 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 82.2 | 1.71% | 0.0% | 0% | 1,397 | 8.8 | 0.0 | 0.7 | 18 |
| ieee34/noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 17.1 | 17.1 | 17.1 | 80.2 | 2.13% | 0.0% | 0% | 427 | 3.9 | 0.0 | 0.3 | 22 |
| ieee34/noon | real,links,member | ieee1547 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 99.3 | 21.98% | 15.2% |  | 858 | 1.7 | 0.0 | 0.1 | 40 |
| ieee8500/noon | real,fsk150,own | ieee1547 | voltage 3/3, harm 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.10% | 0.0% | 0% | 128,785 | 92.8 | 0.0 | 47.6 | 19 |
| ieee8500/noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 27.5 | 27.5 | 27.5 | 99.3 | 16.95% | 0.0% | 0% | 23,841 | 32.5 | 0.0 | 1.1 | 0 |
| ieee8500/noon | real,links,member | ieee1547 | none | 3.4 | 3.1 | 3.4 | 99.3 | 1.69% | 8.1% |  | 3,245 | 6.8 | 0.0 | 0.8 | 49 |
| j1/noon | real,fsk150,own | ieee1547 | voltage 3/3 | 91.4 | 91.4 | 91.4 | 99.3 | 7.95% | 0.0% | 0% | 5,112 | 28.2 | 0.0 | 0.2 | 2 |
| j1/noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 78.6 | 78.6 | 78.6 | 99.3 | 32.36% | 0.0% | 0% | 1,203 | 8.5 | 0.0 | 0.1 | 0 |
| j1/noon | real,links,member | ieee1547 | none | 1.2 | 1.2 | 1.2 | 99.3 | 35.34% | 7.4% |  | 159 | 0.7 | 0.0 | 0.0 | 21 |
| ieee8500/noon | real,fsk150,member | ieee1547 | none | 3.5 | 3.4 | 3.5 | 99.3 | 1.69% | 1.2% | 29% | 3,314 | 6.5 | 0.0 | 0.9 | 47 |
| j1/noon | real,fsk150,member | ieee1547 | none | 1.8 | 1.8 | 1.8 | 99.3 | 39.18% | 3.3% | 25% | 226 | 0.8 | 0.0 | 0.0 | 18 |
| ieee34/noon | real,fsk150,member | ieee1547 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 99.3 | 21.74% | 5.7% | 14% | 844 | 1.6 | 0.0 | 0.1 | 43 |
