# The figures of the last control code

**Problem.** The manual's figures were of half a dozen commits, and those of noon were older than release 0.3.0.

**Method.** Control stayed at 12c210f0, since [no remedy gained](help-that-holds-the-taps.md). The audited runs on imported feeders also had the stricter audit of bd54e855. [The manual](../../docs/results.md) has the commands, the runs from 10 to 14 h, and the campaign's counts.
Seeds from 11201 and from 11200000 had guided nothing. The IEEE 8500 kept seed 6529 from 10 to 14 h, because that run also served to trace its long spell. That seed had guided one mend for ckt7, which applies only where there is no regulator.

At ef4d8651, after the renames, 60 of the `as-built` seeds and 150 of the `brief` seeds gave the same verdicts and figures. Nine scenarios had the same commands and frames in `fingerprint.py`.

## What the fresh seeds found

- **ckt7 with 30% of the boxes is worse than IEEE 1547 alone:** 3,138 bus-seconds against 1,791. The mend of that very row on seed 6529 thus did not remove every cause. It was not traced.
- The two losses of earlier seeds were run again, so that a new seed would not hide them. Both are unchanged.
- **The IEEE 8500's noon has a spell of 27 s, where the README said 9.2 s.** That is the fleet's doing. Release 0.3.0 also has 27.2 s on this fleet, and today's code has 9.2 s on the earlier one. The customer is `sx2823592a`, as in the long runs.
- **That noon breaks no harm** on both fleets, at 103 s: a customer is at 1.069 or 1.075 pu who is inside the band with no control. The figures of 0.3.0's run are nearly the same, and its audit found no harm, but it had no run of no control to go by. It was not traced.
- `brief` breaks 22 of 600 and `hardware` 18 of 300, where the last seeds gave 17 and 12. Restorations break 24 of 100, where they gave 37. So the counts move this much with the seeds. The aims were 3 of 600, 9 of 300, 12 of 150 `feeders`, and no harm in any `as-built` seed. All four are missed.
- With advised settings and right phases, the same 200 `as-built` seeds break no harm twice, not 14 times. That gains far more than any change to control that was tried. The two were not measured apart on these seeds.

## The audit's excuses for full wires

- **Any vars withheld in the reserve** are within the promise, which names no least amount. The excuse needs an element that the common ratio would take over 90%, and equal shares behind it.
- **A quarter of the load** was beyond it, and [was withdrawn](relief-of-full-wires.md#what-no-design-can-do-without-a-meter). The 65 broken `as-built` seeds and the 15 broken `feeders` seeds break the same promises under the earlier audit. So no count rested on that excuse.

## Against release 0.3.0

It has no trait for real meters, so both ran 300 `brief` seeds from 11200000 with ideal ones, each under its own audit. It broke 3 and today's code 2, all by fairness, and 4 more were out of reach in both. The bus-seconds were 232,076 and 231,595, the kvarh 5,779 and 5,800, and both curtailed 13.8 kWh.

## Not measured again

These left the manual. `docs/results.md` at 12c210f0 has them all, and [the figures before](figures-anew.md) have most, each with its commit.

- Two thirds or nine tenths of the controllers dead, 100 of 1,000 hosts dead, and `noon:114000`.
- `storm`, `blink`, `pumps`, the cold load before the mesh, 60% loss and a blackout.
- The public feeders under a cloud, the IEEE 123 at noon, and `central` on the IEEE 8500.
- Harrowmere with ideal meters, the effort against the least needed, and the releases before 0.3.0.
- `feeders` on their own settings, and `brief` with opposed branches forced.

## Every row of `conditions.py`

Times, shares and loads are the worst seed's, and the last five figures are means.

| scenario | given | rule | broken | longest s | its median | where capacity suffices | to fair, s | fair | messages | air | bus-s out | kvarh | battery kWh | kWh curtailed | operations | seeds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| noon | real,fsk150 | corridor | none | 3.4 | 3.4 | 3.4 | 10.8 | 94.45% | 2.8% | 18% | 23,866 | 907.3 | 153.5 | 0.0 | 0 | 5 |
| noon | real,fsk150,down=1/3 | corridor | none | 3.6 | 3.4 | 3.6 | 13.2 | 87.95% | 2.7% | 18% | 21,691 | 909.3 | 144.9 | 0.1 | 0 | 5 |
| noon | real,fsk150,down=1/3,no-curve=1 | corridor | none | 5.5 | 4.7 | 5.5 | 15.2 | 86.39% | 3.0% | 19% | 27,833 | 862.6 | 149.4 | 16.8 | 0 | 5 |
| noon | real,fsk150 | none | voltage 2/2 | 99.3 | 99.3 | 99.3 | 0.0 | 100.00% | 0.0% | 0% | 1,189,614 | 0.0 | 0.0 | 0.0 | 0 | 2 |
| noon | real,fsk150 | ieee1547 | voltage 2/2 | 99.3 | 99.3 | 99.3 | 99.3 | 1.63% | 0.0% | 0% | 216,832 | 447.2 | 0.0 | 1.3 | 0 | 2 |
| noon | real,fsk150 | local | none | 4.4 | 4.3 | 4.4 | 99.3 | 1.43% | 0.0% | 0% | 35,045 | 482.7 | 68.9 | 3.3 | 0 | 2 |
| noon | real,fsk150 | central | none | 4.4 | 4.4 | 4.4 | 7.4 | 96.42% | 0.0% | 0% | 29,074 | 627.0 | 105.1 | 0.0 | 0 | 2 |
| cloud | real,fsk150 | corridor | none | 0.0 | 0.0 | 0.0 | 0.0 | 100.00% | 2.5% | 12% | 0 | 325.1 | 54.3 | 0.0 | 0 | 3 |
| split | real,fsk150 | corridor | none | 3.4 | 3.4 | 3.4 | 13.0 | 91.47% | 2.8% | 17% | 23,885 | 1,075.8 | 181.6 | 0.2 | 0 | 3 |
| short | real,fsk150 | corridor | none | 50.0 | 50.0 | 8.6 | 11.0 | 99.88% | 2.5% | 12% | 14,004 | 434.0 | 76.7 | 0.0 | 0 | 3 |
| crashes | real,fsk150 | corridor | none | 0.0 | 0.0 | 0.0 | 22.1 | 99.81% | 2.5% | 12% | 0 | 329.5 | 54.9 | 0.0 | 0 | 3 |
| big-zone | real,fsk150 | corridor | none | 3.6 | 3.6 | 3.6 | 9.5 | 93.84% | 0.7% | 9% | 5,930 | 286.5 | 50.4 | 0.0 | 0 | 3 |
| noon | real,wisun150 | corridor | fairness 2/3 | 3.4 | 3.4 | 3.4 | 32.5 | 86.84% | 1.9% | 49% | 17,327 | 1,012.4 | 172.6 | 4.3 | 0 | 3 |
| noon | real,fsk50 | corridor | none | 3.4 | 3.4 | 3.4 | 12.9 | 92.58% | 2.2% | 31% | 23,712 | 918.7 | 155.5 | 1.1 | 0 | 3 |
| cloud | real,fsk150 | ieee1547 | voltage 2/2 | 70.0 | 70.0 | 70.0 | 163.9 | 30.45% | 0.0% | 0% | 1,567 | 154.1 | 0.0 | 0.0 | 0 | 2 |
| IEEE 8500, noon | real,fsk150,own | corridor | voltage 3/3, fairness 3/3, harm 3/3 | 27.2 | 27.2 | 27.2 | 99.3 | 1.26% | 2.2% | 37% | 29,819 | 146.5 | 25.4 | 32.2 | 51 | 3 |
| IEEE 8500, noon | real,fsk150,own | ieee1547 | voltage 3/3, harm 3/3 | 99.3 | 99.3 | 99.3 | 99.3 | 1.10% | 0.0% | 0% | 128,785 | 92.8 | 0.0 | 47.6 | 19 | 3 |
| IEEE 8500, noon | real,fsk150,advised | corridor | fairness 2/3 | 6.8 | 6.7 | 6.8 | 99.3 | 50.41% | 1.6% | 25% | 4,408 | 54.9 | 9.4 | 0.0 | 0 | 3 |
| IEEE 8500, noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 27.5 | 27.5 | 27.5 | 99.3 | 16.95% | 0.0% | 0% | 23,841 | 32.5 | 0.0 | 1.1 | 0 | 3 |
| IEEE 8500, noon | real,fsk150,own | none | voltage 3/3 | 130.0 | 130.0 | 130.0 | 0.0 | 100.00% | 0.0% | 0% | 253,178 | 0.0 | 0.0 | 0.0 | 25 | 3 |
| IEEE 8500, noon | real,fsk150,own | local:filter_s=10 | voltage 3/3, harm 3/3 | 18.4 | 18.3 | 18.4 | 99.3 | 1.75% | 0.0% | 0% | 83,918 | 118.0 | 18.7 | 3.5 | 23 | 3 |
| IEEE 8500, noon | real,fsk150,member | corridor | none | 3.7 | 3.4 | 3.7 | 24.0 | 83.15% | 2.8% | 47% | 3,320 | 11.5 | 1.9 | 0.0 | 54 | 3 |
| J1, noon | real,fsk150,own | corridor | fairness 3/3 | 5.5 | 4.1 | 5.5 | 46.5 | 71.55% | 3.8% | 23% | 910 | 39.0 | 5.5 | 0.0 | 13 | 3 |
| J1, noon | real,fsk150,own | ieee1547 | voltage 3/3 | 91.4 | 91.4 | 91.4 | 99.3 | 7.95% | 0.0% | 0% | 5,112 | 28.2 | 0.0 | 0.2 | 2 | 3 |
| J1, noon | real,fsk150,advised | corridor | none | 3.2 | 3.2 | 3.2 | 16.0 | 93.88% | 3.7% | 22% | 615 | 23.4 | 3.5 | 0.0 | 0 | 3 |
| J1, noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 78.6 | 78.6 | 78.6 | 99.3 | 32.36% | 0.0% | 0% | 1,203 | 8.5 | 0.0 | 0.1 | 0 | 3 |
| IEEE 34, noon | real,fsk150,own | corridor | fairness 3/3, voltage 1/3 | 130.0 | 130.0 | 8.8 | 35.9 | 85.54% | 5.9% | 16% | 558 | 22.7 | 4.5 | 5.1 | 10 | 3 |
| IEEE 34, noon | real,fsk150,own | ieee1547 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 82.2 | 1.71% | 0.0% | 0% | 1,397 | 8.8 | 0.0 | 0.7 | 18 | 3 |
| IEEE 34, noon | real,fsk150,advised | corridor | none | 5.1 | 4.9 | 5.1 | 12.7 | 94.05% | 5.2% | 15% | 171 | 16.4 | 2.7 | 0.0 | 13 | 3 |
| IEEE 34, noon | real,fsk150,advised | ieee1547 | voltage 3/3 | 17.1 | 17.1 | 17.1 | 80.2 | 2.13% | 0.0% | 0% | 427 | 3.9 | 0.0 | 0.3 | 22 | 3 |
| J1, noon | real,fsk150,member | corridor | none | 1.8 | 1.5 | 1.8 | 23.9 | 90.29% | 6.5% | 38% | 76 | 1.0 | 0.1 | 0.0 | 18 | 3 |
| IEEE 34, noon | real,fsk150,member | corridor | none | 130.0 | 130.0 | 6.5 | 24.2 | 87.25% | 11.3% | 27% | 366 | 7.1 | 2.2 | 5.0 | 44 | 3 |
| IEEE 8500, noon | real,links,member | ieee1547 | none | 3.4 | 3.1 | 3.4 | 99.3 | 1.69% | 8.1% |  | 3,245 | 6.8 | 0.0 | 0.8 | 49 | 3 |
| J1, noon | real,links,member | ieee1547 | none | 1.2 | 1.2 | 1.2 | 99.3 | 35.34% | 7.4% |  | 159 | 0.7 | 0.0 | 0.0 | 21 | 3 |
| IEEE 34, noon | real,links,member | ieee1547 | voltage 3/3 | 130.0 | 130.0 | 130.0 | 99.3 | 21.98% | 15.2% |  | 858 | 1.7 | 0.0 | 0.1 | 40 | 3 |
